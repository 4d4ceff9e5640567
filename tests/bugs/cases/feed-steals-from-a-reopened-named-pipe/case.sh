# Class: wrong-answer
# Needs: plain use (a checkpoint falls due while a command writes)
# Promise: `child-input`, `as-linux`: when a command is let finish, to both it is as if their pipe were very large.
# Happens: A regression; 10ef0cda holds. The program uses one named pipe for two samples, and opens it for the second while the first descriptor is
#   still open. It counts 7376896 bytes of 22888896. For now `named-pipe-halts-the-job-when-its-writer-ends` gives status 125 too.
# Cause: crates/streams/src/feed.rs (`draw`). The old descriptor's feed goes on reading the real pipe, and takes what the new descriptor should get. Read; the count fits it.
# Fix: Have an `open` to read of a pipe that has a feed give the feed's pipe. Or give the real pipe back once the spool is empty. Or feed no named pipe.
# Control: No checkpoint falls due.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
build samples
every=1s; [ -z "${CONTROL:-}" ] || every=1000h
LEAK=1 "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every $every -- "$dir/samples" >out &
ends 40 $! || bug "it hangs"
[ "$status $(xargs <out)" = "0 3893 22888896" ] || bug "status $status, and it counted $(xargs <out) in place of 3893 22888896"
holds "it got all of both samples"
