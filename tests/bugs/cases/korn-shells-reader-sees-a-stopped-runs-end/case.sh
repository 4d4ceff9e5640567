# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a stopped run's readers do not see the end of their input.
# Happens: A Korn shell's script is `set -eo pipefail; RUN | sort -o out`. The run stops, and `sort` leaves half a result, by which the next submission skips the step.
# Cause: That shell joins a pipeline by sockets. crates/hosts/src/guard/family.rs finds readers by the name of the pipe, and a socket's two ends have different names.
# Control: The shell is bash.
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
turn=0 shell=ksh93; [ -z "${CONTROL:-}" ] || shell=bash
cell $shell pipefail warning
holds "the script succeeded only with the whole output"
