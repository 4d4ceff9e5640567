# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a script may submit itself, and is ended before any other step changes a file.
# Happens: A script does one sample, marks it, and submits itself for the next. It never looks at a status. Its run is stopped. It makes the marker all
#   the same, and the next submission skips the run, and gives 0 with 30 of 60 lines. Natively the time limit would have ended it before the marker.
# Cause: `own_steps` in guard/rehearsal/leave.rs grants every step up to `back_at_job`, though a success takes the very same. Read, and confirmed by the control.
# Fix: If the two copies do not differ, grant only the submission itself.
# Control: The script does not submit itself.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/stopped.sh"
printf '#!/bin/sh\n' >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"
next='if [ ! -e all.done ]; then qsub $0; fi'; [ -z "${CONTROL:-}" ] || next=
first "sample=a\nif [ ! -e \$sample.done ]; then RUN >draft; touch \$sample.done; fi\n$next\ncp draft out"
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
