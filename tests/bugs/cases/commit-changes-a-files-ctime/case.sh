# Class: wrong answer
# Promise: docs/compatibility.md: `stat` and `unlink` are full; as on Linux
# Shows: no failure. A program removes one of a file's two names. At the next checkpoint the file's time of last change moves, though nobody has
#   touched it. `tar` takes that for "file changed as we read it". The fault campaign's inventory met it: `--seed 2704 --trials 32`, trial 8.
# Seen: 3 of 3 at 2b252ee. Control: it holds with CONTROL=1, which takes no checkpoint, and at 13fc655.
# Limit: 60
build twice
"$ts" run --nodes 2 --cores-per-node 1 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/twice" &
within 30 test -e waiting || unsure "the job did not start"
[ -n "${CONTROL:-}" ] || { checkpoint && checkpoint; } || unsure "no checkpoint"
touch end
ends 30 $! || unsure "the job did not end"
[ $status != 1 ] || bug "a checkpoint changed the file's ctime"
[ $status = 0 ] || unsure "status $status"
holds "the time stayed"
