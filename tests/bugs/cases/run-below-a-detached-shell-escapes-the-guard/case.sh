# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has stopped.
# Happens: Under PBS a script has `setsid -w sh -c 'RUN >draft; exit $?'`. The run is stopped. The script uses half an output, and ends with 0.
# Cause: guard/line.rs takes the leader of the run's session for the script, unless that is the run.
# Control: No `setsid`.
. "$here/stopped.sh"
apart='setsid -w'; [ -z "${CONTROL:-}" ] || apart=
first "$apart sh -c 'RUN >draft; exit \$?'\ncp draft out"
! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "the script gave $status"
