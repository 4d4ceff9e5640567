# Class: lost-job
# Needs: plain use (a checkpoint falls due while a command writes)
# Promise: `child-input`, `as-linux`: a command that only writes to the program is let finish, and the job goes on.
# Happens: A regression; 10ef0cda holds. The program makes a named pipe, has one command write to it, and reads it to its end. Nothing fails.
#   The job halts: "cannot pass on a child's output: Bad file descriptor". The fix's own case hides this, since it accepts status 125.
# Cause: crates/streams/src/feed.rs. `rest_if_done` makes `writer` an O_PATH descriptor, and the next `pump` calls `fill`, whose first line asks
#   for F_GETPIPE_SZ of it. Read; the error fits it.
# Fix: Return from `fill` between writers. Have `checkpoint-cuts-a-named-pipe-off-from-its-next-writer` demand status 0.
# Control: No checkpoint falls due.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 2 of 2 runs; the control holds in 2 of 2
build reader
every=1s; [ -z "${CONTROL:-}" ] || every=1000h
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every $every -- "$dir/reader" >out &
ends 60 $! || bug "it hangs"
[ "$status $(cat out)" = "0 1988895" ] || bug "status $status, and it printed \"$(cat out)\" in place of 1988895"
holds "it got all of the command's output"
