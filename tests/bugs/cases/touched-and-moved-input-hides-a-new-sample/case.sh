# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `changed-input`, `held-to`: no job goes on with other input than the command has now.
# Happens: The tool touches its input (or changes its mode, or appends to it), moves it to its work place, and has yet to read it at a stop. The script stages a NEW
#   sample. The same command gives the OLD sample's answer with 0, and no warning. Without the touch it is refused: "in has been added". cf150497 and 10ef0cda have it too.
#   Likewise a part that the job has touched, changed the mode of or replaced, and then removed, is neither removed again nor refused, and is counted twice.
# Cause: A name that the job has changed before it frees it passes for the job's own, so it is not held to be lacking: identity/src/check.rs, and `is_freed` in
#   rollback/src/restore/restaged.rs. Not confirmed. It may be the cause of `linked-or-edited-parts-are-counted-twice` too.
# Fix: Hold the same command to every name that was another's and that the job has freed, whatever it did there before.
#   Here the append shows it, and the touch is refused. A Python tool whose command does not name the file shows it for `os.utime` and `os.chmod` too.
# Control: The tool does not touch it.
# Repeats: 3 of 3 runs; the control 0 of 3.
. "$here/turns.sh"
for first in "touch in" "append in 0"; do
  [ -z "${CONTROL:-}" ] || first="add 0"
  rm -rf work ../signs/a "$dir/job"; seq 10 >in
  begin "$first" "mv in work" "meet a" "load work" print
  at a; stop
  seq 100 >in
  pass a; run; ends 40 $job || unsure "it did not end"
  [[ $status = 125 || "$status $(cat "$dir/out")" = "0 5050" ]] || bug "after '$first': status $status with $(cat "$dir/out"), and natively 5050"
done
holds "it is refused, or gives the new sample's answer"
