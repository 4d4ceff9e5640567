# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has stopped.
# Happens: A script has a subshell or a helper start its run in the background and note the pid, and then waits for that to go. The run is stopped.
#   The script uses half an output, and ends with 0.
# Cause: `line_to_script` in guard/family.rs goes by parents, and this launcher's has ended, so no guard starts. Read, and confirmed by the control.
# Fix: Look for the script as the leader of the launcher's session, or under Slurm by SLURM_TASK_PID.
# Control: The script itself puts the run in the background.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/stopped.sh"
# The run begins only once its first parent has gone.
start='({ until [ -e started ]; do sleep .05; done; exec RUN >draft; } & echo $! >pid)'; [ -z "${CONTROL:-}" ] || start='RUN >draft & echo $! >pid'
first "$start\ntouch started\nwhile ps -o stat= -p \$(cat pid) | grep -qv Z; do sleep .1; done\ncp draft out"
! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "the script gave $status"
