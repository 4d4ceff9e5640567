# Class: wrong answer
# Promise: as on Linux, where a thread that is pinned to a CPU finds that it is there
# Shows: a thread is pinned to each CPU in turn. Its `stat` in /proc says that it runs on the first, and its `status` that it may run on all.
# Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(nproc)" -ge 2 ] || unsure "needs two CPUs"
[ "$(timeout 20 "$dir/job")" = 0 ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job")
[ "$?:$found" = 0:0 ] && holds "each answer named the thread's CPU"
bug "'$found' answers named another CPU"
