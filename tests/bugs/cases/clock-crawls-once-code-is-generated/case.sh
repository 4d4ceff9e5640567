# Class: broken-promise
# Needs: plain use
# Promise: `as-linux`, `overnight`. A REGRESSION of 247f5312
# Happens: a job has part of one machine, as under `taskset` or Slurm. The program maps one page for code, and then reads the clock 300,000 times.
#   That took 11 ms, and takes 5 s. A plain loop in node takes 2.5 times as long as it did, since its collector reads the clock.
# Cause: crates/worker/src/guest/telltales.rs, `prepare`: generated code counts as having `rdtscp`, so the counter traps on an unknown core.
#   Then each `clock_gettime` traps too, and switches PR_SET_TSC twice. Confirmed by perf: `set_tsc_mode` has 29% of node's time. The journal's cost names only faults and calls.
# Fix: answer the clock's own `rdtsc` in the handler, without switching the mode. Or trap only once generated code is seen to have `rdtscp`, as for `rdpid`.
# Control: no page is mapped for code.
# Repeats: 2 of 2 runs; the control 0 of 2
build job
core=$(taskset -cp $$ | grep -o '[0-9]*$')
[ "$core" -ge 2 ] || unsure "needs a third core"
run() { timeout 50 taskset -c "$core" "$ts" run --nodes 2 -- "$dir/job" "$@"; }
how="code"; [ -z "${CONTROL:-}" ] || how=
plain=$(run) && after=$(run $how) || unsure "status $?"
[ "$after" -le $((10 * plain + 500)) ] || bug "$after ms with a page for code, and $plain ms without"
holds "$after ms, against $plain ms"
