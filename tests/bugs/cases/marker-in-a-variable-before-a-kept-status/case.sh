# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished.
# Happens: As marker-before-a-kept-status-skips-the-run, but the marker's name is in a variable.
# Cause: The guard lets a script go on that would fail by itself, and its text does not show the name.
# Control: The name is spelt out.
. "$here/stopped.sh"
name='$marker'; [ -z "${CONTROL:-}" ] || name='done'
first "marker=done\nif [ ! -e $name ]; then RUN >draft; kept=\$?; touch $name; [ \$kept = 0 ] || exit \$kept; fi\ncp draft out"
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
