# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: `alarm` is marked full.
# Happens: A program with 2 GB forks a child, which gives itself alarm(1) and computes for 1.5 s by the clock. Natively it dies of SIGALRM. Here it
#   exits with 0. If it has a handler and then calls execve, the alarm that it should have handled kills the new program instead. The gap is a second
#   for each GB of heap.
# Cause: crates/tasks/src/timers.rs (run_timers) skips a child that is played, though its clock and its code run. `separate` then starts the timer
#   afresh. Only read; the control fits.
# Fix: Separate the child when its timer is due, or count the time that it has run.
# Control: The play: the child sleeps first, and so is separate.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 90 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
