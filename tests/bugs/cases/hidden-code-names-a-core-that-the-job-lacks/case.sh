# Class: wrong-answer
# Promise: `as-linux`. The program sees one machine.
# Happens: the job has a part of a machine. `rdpid` or `rdtscp` is run where no search of the program's files or of its last memory finds it,
#   and names the node's real core, with status 0.
# Control: the same ways with other code, which must go on, as must all with the word that the halt names.
grep -qw rdpid /proc/cpuinfo || unsure "needs a CPU with rdpid"
build job -z execstack
last=$(taskset -cp $$ | grep -o '[0-9]*$')
[ "$last" -ge 2 ] || unsure "needs a core with a number above 1"
run() { timeout 50 taskset -c "$last" "$ts" run --nodes 2 --cores-per-node 1 --placement spread -- "$dir/job" "$@" 2>"$dir/err"; }
for way in stack edge patch read thread child; do
  for code in plain rdtscp rdpid; do
    [ "$(taskset -c "$last" "$dir/job" $way $code)" = own ] || unsure "$way $code fails on Linux"
    found=$(run $way $code); status=$?
    [ "$code $status" = "rdpid 125" ] && grep -q TESSELLATE_IGNORE=cores "$dir/err" && continue
    [ "$status $found" = "0 own" ] || bug "$way $code: status $status and '$found' $(cat "$dir/err")"
  done
  TESSELLATE_IGNORE=cores run $way rdpid >/dev/null || bug "$way does not go on with the word"
done
run itself plain >/dev/null || grep -q TESSELLATE_IGNORE=cores "$dir/err" || bug "code that stores to its own page: $(cat "$dir/err")"
[ "$(TESSELLATE_IGNORE=cores run itself plain)" = own ] || bug "code that stores to its own page does not go on with the word"
holds "each way named one of the job's cores, or halted"
