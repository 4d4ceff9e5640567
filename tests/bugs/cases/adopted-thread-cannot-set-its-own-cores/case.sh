# Class: crash
# Needs: plain use
# Promise: adopt: an adopted program goes on as any job. What cannot be carried over is named first.
# Happens: A regression. A thread is confined to a core whose number is beyond the job's cores, and is adopted. It reads its mask and sets
#   the same again, as programs do that save and restore it. That works natively and with 0.2.0. Now it gets EINVAL.
# Cause: crates/adopt/src/affinity.rs:11 carries the host's core numbers over, but `sched_setaffinity` knows only the job's. Confirmed by the control.
# Fix: Accept the cores of the adopted host too, or renumber them.
# Control: The thread is not confined.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control 0 of 2; release 0.2.0 0 of 1
build guest
cd "$dir" || unsure "no directory"
./guest >out 2>&1 &
program=$!
within 10 test -e begun || unsure "needs three cores"
"$ts" adopt -n 2 --cores-per-node 1 --job-dir "$dir/job" $program 2> >(tee err >&2) &
job=$!
within 30 grep -q 'adopted process' err || unsure "it was not adopted"
touch go
ends 30 $job || unsure "it did not end"
[ "$status" = 0 ] && holds "it set the mask that it was shown"
[ "$status" = 3 ] || unsure "it ended with $status"
bug "$(cat out)"
