# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has stopped.
# Happens: Under PBS a script has `setsid -w sh -c 'RUN >draft; exit $?'`. The run is stopped. The script uses half an output, and ends with 0.
#   So it does with `setsid -f`.
# Cause: guard/line.rs took the leader of the run's session for the script, unless that is the run.
# Control: No `setsid`.
. "$here/stopped.sh"
apart='setsid -w'; [ -z "${CONTROL:-}" ] || apart=
first "$apart sh -c 'RUN >draft; exit \$?'\ncp draft out"
! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
detached="setsid -f sh -c 'echo \$\$ >pid; RUN >draft; touch over'"'\nuntil [ -s pid ]; do sleep .1; done; tail --pid=$(cat pid) -f /dev/null; cp draft out'
first "$detached"
[ $status != 0 ] && [ ! -e over ] && [ ! -e out ] || bug "after setsid -f the script went on, and gave $status"
# The tasks of an array share their job's id, and one's run ends only its own script.
env LSB_JOBID=7 LSB_JOBINDEX=1 setsid sleep 100 & other=$!
submit() { env --default-signal LSB_JOBID=7 LSB_JOBINDEX=2 setsid bash "$dir/script" & script=$!; }
first "$detached"
[ $status != 0 ] && [ ! -e out ] || bug "a task of an array went on, and gave $status"
! gone $other || bug "another task of the array was ended"
holds "the script gave $status"
