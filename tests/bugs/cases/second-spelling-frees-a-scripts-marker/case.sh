# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a script is ended before it makes a file by which its text skips a run.
# Happens: REGRESSION of f06edb97. A script ignores its run's status, makes `$s.done` and submits itself. Its text also has `${s}.done`, `$next.done` or
#   `a.done`. The run is stopped. The marker is made, and the next submission gives 0 with 30 of 60 lines.
# Cause: guard/marker.rs `is_clear` drops a marker whose end follows any other spelling of a variable. hold.rs `is_another` frees a name that is spelt out. Read.
# Fix: Take `${s}` for `$s`, and do not count words that are only tested.
# Control: Only `$s.done` has that end.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/stopped.sh"
printf '#!/bin/sh\n' >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"
wrong=
for names in '${s}.done all' '$s.done $next.done' '$s.done a.done'; do
  [ -z "${CONTROL:-}" ] || names='$s.done all'
  set -- $names
  first "s=a next=b\nif [ ! -e \$s.done ]; then RUN >draft; touch $1; fi\nif [ ! -e $2 -o ! -e all ]; then qsub \$0; fi\ncp draft out"
  again; ! is_half out || wrong+=" [$names]"
done
[ -z "$wrong" ] || bug "status 0, with half of the lines:$wrong"
holds "no half of an output"
