# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a lost node never costs the right answer.
# Happens: With `2>err` and `--rerun-children`, a command that the program starts writes a count there. A worker is killed, and the file has the count twice.
# Cause: crates/streams/src/errors.rs notes only the writes that pass through the launcher.
# Control: No worker is killed.
. "$here/turns.sh"
options=--rerun-children
trial() {
  rm -f ../signs/*
  begin 'meet one' "$@"
  save_at one; pass one; at two
  [ -n "${CONTROL:-}" ] || kill_worker
  pass two; succeeds
  ! has_said reads=100 2 || bug "status 0, and the file has the count twice"
  has_said reads=100 || bug "status 0, and the count is missing"
}
trial 'sh echo reads=100 >&2' 'meet two'
# A checkpoint may follow that command at once, and then it is not run again. None can be taken beside this one.
trial 'sh echo reads=100 >&2; echo two >&2; until [ -e ../signs/two ]; do sleep .1; done'
holds "the file has the count once"
