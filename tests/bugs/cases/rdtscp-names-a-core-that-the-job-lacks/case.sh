# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `one-machine-view`: the program sees one machine, and gives its native answer
# Happens: a job has only some of one machine's cores, as under `taskset` or Slurm. Its threads are not pinned. They count in a slot for the core that
#   `rdtscp` names, and it adds up `get_nprocs_conf()` slots. That is the job's count of cores, but `rdtscp` gives the real core's number. The sum is 0, not 4000, with status 0.
# Cause: crates/worker/src/guest/telltales.rs, `prepare`: on one boot, `rdtscp` traps only for a confined thread. `rdpid` never does, on any number of machines, and halts only a confined one. Only read.
# Fix: trap `rdtscp` whenever a node's real core numbers are not the job's own. Halt for `rdpid` if a real number may reach the job's count of cores.
# Control: it asks `sched_getcpu`. The native run is checked first.
# Repeats: 5 of 5 runs; the control 0 of 3
build job
last=$(taskset -cp $$ | grep -o '[0-9]*$')
[ "$last" -gt 0 ] || unsure "needs a core other than the first"
[ "$(taskset -c "$last" "$dir/job")" = 4000 ] || unsure "it fails natively"
sum=$(timeout 60 taskset -c "$last" "$ts" run -- "$dir/job" ${CONTROL:+libc})
case $?:$sum in 0:4000) holds "every count was in a core that the job has" ;; 0:*) bug "the sum is $sum, not 4000" ;; *) unsure "the job failed" ;; esac
