# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has stopped. "That holds under every scheduler".
# Happens: Under PBS a script starts its run by `setsid -w`, which the README advises, or as Python's start_new_session does. The run is stopped.
#   The script goes on, uses half an output, and ends with 0. own-session-escapes-the-guard was mended only for Slurm.
# Cause: `line_to_script` in guard/family.rs follows only ancestors of the launcher's own session unless under Slurm, so no guard starts. LSF and Grid
#   Engine share that code. Read, and confirmed by the control.
# Fix: Follow the ancestors that have the job's variable across sessions, as long as there is no terminal.
# Control: No `setsid`.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/stopped.sh"
apart='setsid -w'; [ -z "${CONTROL:-}" ] || apart=
first "$apart RUN >draft\ncp draft out"
! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "the script gave $status"
