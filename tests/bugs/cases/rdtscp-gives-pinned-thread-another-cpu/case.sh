# Class: wrong answer
# Promise: as on Linux, where a thread that is pinned to a CPU finds that it is there
# Shows: a thread is pinned to each CPU in turn. `rdtscp` gives the number of the real core, as `rdpid` does, so two threads may take one number for their own.
# Cause: the number is in a register that only the kernel sets, and the cluster has more cores than the node.
# Tried: nothing can be. `rdpid` cannot be made to trap, and `rdtscp` only together with `rdtsc`, by which every clock is read.
# Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(nproc)" -ge 2 ] || unsure "needs two CPUs"
[ "$(timeout 20 "$dir/job")" = 0 ] || unsure "it fails natively"
found=$(timeout 60 taskset -c "$(taskset -cp $$ | grep -o '[0-9]*$')" "$ts" run --nodes 2 -- "$dir/job")
[ "$?:$found" = 0:0 ] && holds "each answer named the thread's CPU"
bug "'$found' answers named another CPU"
