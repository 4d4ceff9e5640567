# Class: hang
# Promise: docs/promises.md, 3: "A program's own spinning, on a spin lock or a flag, works"
# Shows: 96 threads compute on two cores until each has had 40 ms. A checkpoint comes before a round of turns is over, and each
#   round begins anew in the same order. Those at its end never run.
# Seen: every time. Control: without `--checkpoint-every`, the job takes 3 s.
# Limit: 150
build rivals
"$ts" run -n 2 --cores-per-node 1 --placement spread --checkpoint-every 200ms --job-dir "$dir/job" --no-progress -- "$dir/rivals" 0 96 0 >out &
ends 120 $! || bug "after two minutes, 96 threads have not all had 40 ms"
[ "$status $(cat out)" = "0 done" ] && holds "every thread got on" || bug "status $status"
