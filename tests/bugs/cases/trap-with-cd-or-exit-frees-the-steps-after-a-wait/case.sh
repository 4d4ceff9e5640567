# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a trap for a warning may take its own steps, and the script is ended before any other changes a file.
# Happens: REGRESSION of f06edb97. A script has a tidying trap with `cd DIR || exit` in it, starts its run by `RUN & wait`, and ignores the status. The run
#   alone is stopped, and no trap runs. The script notes the sample as done. The next submission gives 0 with 30 of 60 lines.
# Cause: guard/trap.rs `may_exit` is true for `cd || exit` again, and `parting` has no unwarned course for a script that starts in the background. Only read.
# Fix: Do not grant the steps with which the usual course begins, or grant a trap's only once its signal has been seen.
# Control: The trap has no `|| exit`.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/stopped.sh"
or='|| exit'; [ -z "${CONTROL:-}" ] || or=
first "tidy() { cd $PWD $or; rm -f scratch; }\ntrap tidy TERM USR1\nif ! grep -qs a finished; then\nRUN >draft &\nwait\necho a >>finished\nfi\ncp draft out"
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
