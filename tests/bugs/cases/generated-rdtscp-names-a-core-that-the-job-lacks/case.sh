# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `no-known-wrong`. The program sees one machine. The known issues admit only an `rdpid` that is overwritten
# Happens: the job has a part of a machine, and pins nothing. Generated `rdtscp` names the node's real core, which is not among those of `sched_getaffinity`,
#   so a table with a slot for each CPU is overrun. So does `rdpid` in writable code that is never overwritten. The status is 0, and nothing is said.
# Cause: since 37b3184c `prepare` (worker/src/guest/telltales.rs:83) does not trap for generated code on an unknown core, and `has_rdpid`
#   (linux/src/memory/generated.rs) looks for no `rdtscp`. Line 35 there skips writable code unless a thread is pinned. Read, and it fits the control.
# Fix: search generated code for `rdtscp` too, and writable code as well, with the filter for noise. Or give the job the nodes' real numbers. Otherwise list it.
# Control: it asks by `sched_getcpu`.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
last=$(taskset -cp $$ | grep -o '[0-9]*$')
[ "$last" -ge 2 ] || unsure "needs a core with a number above 1"
ways=rdtscp; ! grep -qw rdpid /proc/cpuinfo || ways="$ways rdpid"; [ -z "${CONTROL:-}" ] || ways=getcpu
wrong=
for way in $ways; do
  [ "$(taskset -c "$last" "$dir/job" $way)" = own ] || unsure "it fails on Linux"
  found=$(timeout 50 taskset -c "$last" "$ts" run --nodes 2 --cores-per-node 1 -- "$dir/job" $way)
  case $?:$found in 0:own | 125:*) ;; 0:core*) wrong="$wrong$way names $found; " ;; *) unsure "$way: '$found'" ;; esac
done
[ -z "$wrong" ] || bug "${wrong}the status is 0"
holds "it named one of the job's cores, or halted"
