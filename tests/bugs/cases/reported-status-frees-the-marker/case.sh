# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a script may take the steps that it takes for the run's sake, and is ended before any other changes a file.
# Happens: A script keeps its run's status only to write or mail it at the end, and would not fail by itself. The run is stopped. The script makes
#   its marker, as after a success. The next submission skips the run, and gives 0 with 30 of 60 lines. The marker's name is spelt out.
# Cause: `own_steps` in guard/rehearsal/leave.rs grants every step up to the last that differs, so a report at the end frees all before it. The rule
#   for markers does not catch it: guard/marker.rs knows neither `if [ -f done ]; then ...; else RUN; fi` nor `test -f`. That also lets the script of
#   marker-before-a-kept-status-skips-the-run through in those two spellings, against the README's "spelt out". Read, and confirmed by the control.
# Fix: Teach `marker::all_in` the `else` branch and `test`. Better, take for a marker any name that the script has looked for and that a success makes too.
# Control: The report does not have the status.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/stopped.sh"
word='$kept'; [ -z "${CONTROL:-}" ] || word=
first "if [ -f done ]; then echo skipped; else RUN >draft; kept=\$?; touch done; fi\necho finished $word >report\ncp draft out"
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
