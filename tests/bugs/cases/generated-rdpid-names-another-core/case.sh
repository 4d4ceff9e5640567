# Class: wrong answer
# Promise: as on Linux, where a thread that is pinned to a CPU finds that it is there
# Shows: `rdpid-gives-pinned-thread-another-cpu`, in code that the program has generated. The status is 0.
# Control: the native run, which is checked first, and generated code without that instruction.
grep -qw rdpid /proc/cpuinfo || unsure "needs a CPU with rdpid"
build job
run() { timeout 60 taskset -c "$(taskset -cp $$ | grep -o '[0-9]*$')" "$ts" run --nodes 2 -- "$dir/job" "$@" 2>&1; }
for way in ${ways:-keep unmap protect}; do
  [ "$("$dir/job" rdpid $way)" = 0 ] || unsure "it fails natively"
  run plain $way >/dev/null || bug "it fails without rdpid"
  found=$(run rdpid $way)
  case $?:$found in 0:0 | 125:*rdpid*) ;; *) bug "$way: '$found' answers named another CPU" ;; esac
done
holds "each answer named the thread's CPU, or the job halted and said why"
