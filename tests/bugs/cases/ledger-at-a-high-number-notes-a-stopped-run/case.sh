# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: until the job has finished, a script is ended before any other step changes a file.
# Happens: REGRESSION of f06edb97. A script opens its list of finished samples by `exec {list}>>finished`, and ignores its run's status. The run is stopped.
#   The sample is noted, and the next submission gives 0 with 30 of 60 lines.
# Cause: guard/family.rs `ledgers` takes each of a shell's descriptors from 10 for a saved standard output. Read, and confirmed by the control.
# Fix: A saved one has FD_CLOEXEC, which the script's own lack.
# Control: The number is 3.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/stopped.sh"
open='exec {list}'; [ -z "${CONTROL:-}" ] || open='list=3; exec 3'
first "$open"'>>finished\nif ! grep -q a finished; then RUN >draft; echo a >&$list; fi\n[ -e draft ] && cp draft out'
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
