# Class: wrong-answer
# Needs: plain use
# Promise: `script-ends`, docs/launching.md: a stopped run's readers "are then ended, and do not see the end of their input".
# Happens: A batch script sends all of its output to `sort -o out` by `exec > >(...)`, or ends with `exec timeout 1h RUN > >(...)`. The run stops, and `sort`
#   writes half a result. The next submission skips the run, and gives 0 with 30 of 60 lines.
# Cause: guard/family.rs takes a pipe that is the script's own standard output for its log, whose reader must outlast the run.
# Control: Only the run has that pipe.
. "$here/stopped.sh"
await_reader() { within 30 eval '! pgrep -x sort' || unsure "sort runs on"; }
wrong=
for step in 'exec > >(sort -n -o out); RUN; exit $?' 'exec timeout 1h RUN > >(sort -n -o out)'; do
  [ -z "${CONTROL:-}" ] || step='RUN > >(sort -n -o out); exit $?'
  first "[ ! -s out ] || exit 0\n$step"; await_reader
  again; await_reader
  ! is_half out || wrong+=" [$step]: $(wc -l <out)"
done
[ -z "$wrong" ] || bug "status 0, and of 60 lines:$wrong"
holds "no half of an output"
