# Class: hang
# Promise: docs/promises.md, 3: "A program's own spinning, on a spin lock or a flag, works"
# Shows: on one core, three threads that have made teams compute, and hand the core to each other. Three others are in a delay
#   loop of 20 ms, and get 50 us of it in each of their rare turns. Natively the job takes 0.2 s.
# Seen: every time. Control: the native run (part of this case).
# Limit: 120
build rivals
[ "$("$dir/rivals" 3 1 3)" = "done" ] || unsure "the native run failed"
"$ts" run -n 1 --cores-per-node 1 --no-progress -- "$dir/rivals" 3 1 3 >out &
ends 60 $! || bug "after a minute, three threads have not all had 20 ms"
[ "$status $(cat out)" = "0 done" ] && holds "every thread got on" || bug "status $status"
