# Class: wrong answer
# Promise: as on Linux, where a thread that is pinned to a CPU finds that it is there
# Shows: a thread is pinned to each CPU in turn, and `rdpid` gives the number of the real core. The status is 0.
# Control: the native run, which is checked first.
grep -qw rdpid /proc/cpuinfo || unsure "needs a CPU with rdpid"
build job -mrdpid
[ "$(timeout 20 "$dir/job" pin)" = 0 ] || unsure "it fails natively"
run() { timeout 60 taskset -c "$(taskset -cp $$ | grep -o '[0-9]*$')" "$ts" run --nodes 2 -- "$dir/job" "$@"; }
# The number of the first core is one that every job has. That of the last may not be.
if taskset -c 0 true; then
  first() { timeout 60 taskset -c 0 "$ts" run --nodes 2 -- "$dir/job" "$@"; }
  first >/dev/null || bug "it fails without pinning a thread"
  found=$(first pin 2>&1)
  case $?:$found in 0:0 | 125:*'pins a thread'*) ;; *) bug "pinned on the first core: '$found'" ;; esac
fi
found=$(run 2>&1)
case $?:$found in 0:* | 125:*'a core that the job lacks'*) ;; *) bug "it fails without pinning a thread" ;; esac
found=$(run pin 2>"$dir/err")
case $?:$found in 0:0) holds "each answer named the thread's CPU" ;; 125:) grep -q rdpid "$dir/err" && holds "it halted, and said why" ;; esac
bug "'$found' answers named another CPU"
