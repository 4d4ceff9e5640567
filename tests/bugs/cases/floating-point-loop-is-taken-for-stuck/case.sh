# Class: lost-job
# Needs: plain use
# Promise: debugging.md: under --stop-if-stuck, "an endless loop that computes" is not stuck.
# Happens: Threads run `for (double x = 0; x < 1; x += step) sum += f(x)`. The job is stopped with 124, as having "made no progress", and is not requeued.
# Cause: Only read: the test for spinners compares general registers, and here only vector registers change.
# Fix: Compare the vector and x87 state too.
# Control: The loop has an integer counter.
# Repeats: 2 of 2 runs; the control 0 of 1
# Limit: 300
build integral
"$ts" run --nodes 2 --cores-per-node 1 --placement spread --job-dir "$dir/job" --stop-if-stuck 3s -- "$dir/integral" ${CONTROL:+counts} >out
case $? in
  0) [ "$(cat out)" = 3.142 ] && holds "it finished" ;;
  124) bug "a job that was computing was stopped as stuck" ;;
esac
unsure "it did not finish"
