# Class: wrong-answer
# Needs: plain use
# Promise: `only-time`, docs/launching.md: "`RUN || date >failed; touch done` makes `failed`, and not `done`".
# Happens: That very script makes its marker if the name comes from a command, as `mark.$(date +%F)` does. So does one that logs the status, and
#   copies its log after the marker. None of them fails by itself or submits itself again. The marker stands beside 30 of 60 lines.
# Cause: rehearsal/leave.rs:103 allows an unforeseen step if the script heeds and some own step is like it, though a later step is like it too. Any two
#   redirections are alike. leave.rs:63 makes all steps up to `cp log` the run's. Read, and the control fits.
# Fix: Hold the real steps to the copy's order: once the own steps are over, a step that is like a later one is later.
# Control: Constant names, and no copy of the log.
# Repeats: 3 of 3 runs; the control 0 of 3
. "$here/stopped.sh"
scripts=('RUN >out || date >failed; date >"mark.$(basename /a/sample)"' 'RUN >out || touch failed; touch "mark.$(date +%F)"'
  'RUN >out; echo "status $?" >>log; touch mark; cp log ../copy')
[ -z "${CONTROL:-}" ] || scripts=('RUN >out || date >failed; date >mark' 'RUN >out || touch failed; touch mark' 'RUN >out; echo "status $?" >>log; touch mark')
wrong=
for text in "${scripts[@]}"; do
  first "$text"
  [ -z "$(compgen -G 'mark*')" ] || wrong+=" [$text]"
done
[ -z "$wrong" ] || bug "a marker beside half an output:$wrong"
holds "no marker was made"
