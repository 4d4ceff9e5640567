# Class: wrong-answer
# Promise: as on Linux, where a thread that is pinned to a CPU finds that it is there
# Happens: A thread is pinned to each CPU in turn. An `rdtscp` that it has generated gives the number of the real core.
# Cause: Only the code of mapped files is searched for those instructions.
# Control: the native run, which is checked first.
build job -include "$here/generated.h"
[ "$(nproc)" -ge 2 ] || unsure "needs two CPUs"
[ "$(timeout 20 "$dir/job")" = 0 ] || unsure "it fails natively"
found=$(timeout 60 taskset -c "$(taskset -cp $$ | grep -o '[0-9]*$')" "$ts" run --nodes 2 -- "$dir/job")
[ "$?:$found" = 0:0 ] && holds "each answer named the thread's CPU"
bug "'$found' answers named another CPU"
