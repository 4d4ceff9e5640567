# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a script is ended before any step that is not for the run's sake changes a file.
# Happens: As trap-on-a-variable-frees-the-same-command, but the trap has its `touch $name` in a loop, or in a branch that is not taken.
# Cause: guard/trap.rs: the text does not show how many of a rehearsal's first steps are the trap's.
# Control: The trap has neither.
. "$here/stopped.sh"
wrong=
for action in 'for name in x y; do touch $name; done' '[ -z "$name" ] || touch $name'; do
  [ -z "${CONTROL:-}" ] || action='name=x; touch $name'
  first "cd . || exit\ntrap '$action' USR1"'\nmarker=made; [ -e $marker ] && exit 0\nRUN >out\ntouch $marker'
  again; ! is_half out || wrong+=" [$action]: $(wc -l <out)"
done
[ -z "$wrong" ] || bug "status 0, and of 60 lines:$wrong"
holds "no half of an output"
