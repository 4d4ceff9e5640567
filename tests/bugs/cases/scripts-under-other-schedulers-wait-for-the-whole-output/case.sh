# Class: wrong-answer
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished
# Shows: the table of common/script-table.sh, under mocks of PBS, LSF and Grid Engine in turn.
# Limit: 600
if [ $$ != 1 ]; then
  needs_root; needs unshare ip
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
ip link set lo up || unsure "no loopback"
. "$lib/common/script-table.sh"
where='--nodes 2' schedulers=(PBS_JOBID=7.head LSB_JOBID=7 'JOB_ID=7 SGE_JOB_SPOOL_DIR=/nowhere')
submit() { env --default-signal ${schedulers[turn % 3]} setsid "$1" >"$dir/said" 2>&1 & script=$!; }
await_end() {
  ends 60 $script || bug "the script did not end: $(cat "$dir/said")"
  cat "$dir/said"; has_succeeded=; [ $status != 0 ] || has_succeeded=yes
}
warn() { kill -USR1 "$1"; }
terminate() { kill -TERM -$script; }
table 0
holds "each script succeeded only with the whole output"
