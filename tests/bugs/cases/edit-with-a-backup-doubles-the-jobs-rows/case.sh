# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`; `files`: files that the job wrote return to the checkpoint.
# Happens: The job appends a, b and c to a table by name, with a checkpoint after a. After b the user mends the header with `sed -i.bak`, which renames the old
#   file, as Emacs does too. A worker is killed. The rollback cuts table.bak and leaves table, which gets b twice. Status 0, and no warning. Before 8f31c0c5 the
#   table was right, and the edit was set aside with a warning.
#   With AWAY=1 a stopped job's open output is renamed to table.bak and copied back. `resume` writes the rest to the backup, and the table stays short.
#   The advice of several halts, "move it away, and the job goes on with its own version", no longer works within the directory: the file is followed.
# Cause: crates/rollback/src/restore/rotated.rs:34 follows the inode, and drops the job's name from the plan whatever is there. Read; the outcome fits it.
# Fix: It is no rotation if the file at the old name has the job's lines. Follow only if that name is absent, empty or the job's own, and warn when following.
# Control: The kill.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo haeder >table
if [ -n "${AWAY:-}" ]; then
  begin 'open table a' 'put a' 'put b' 'meet two' 'put c'
  at two; stop
  [ -n "${CONTROL:-}" ] || { mv table table.bak; cp table.bak table; }
  resume
else
  begin 'append table a' 'meet one' 'append table b' 'meet two' 'append table c'
  save_at one; pass one; at two
  sed -i.bak s/haeder/header/ table
  [ -n "${CONTROL:-}" ] || kill_worker
fi
pass two; finish
[ "$(tail -n +2 table | xargs)" = "a b c" ] && holds "each row is there once"
bug "status 0, and the table has $(xargs <table)"
