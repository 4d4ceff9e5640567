# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: A job with a directory and no checkpoints has finished. Its caller missed that, and runs `tessellate resume DIR > out`, which empties the output. That should fail. It exits 0.
# Seen: at 13fc655. Control: with `>>` the output is whole, and the status is 0 (run first, below).
# Limit: 60
"$ts" run --nodes 2 --checkpoint-every never --job-dir "$dir/job" -- seq 1000 >out || unsure "the job failed"
"$ts" resume "$dir/job" >>out && cmp out <(seq 1000) || bug "a finished job whose output is whole was refused"
"$ts" resume "$dir/job" >out && bug "status 0, with $(stat -c %s out) bytes of output"
holds "no status 0 without the output"
