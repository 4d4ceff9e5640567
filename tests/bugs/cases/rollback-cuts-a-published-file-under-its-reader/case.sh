# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts.
# Happens: The job has written half of a draft at its checkpoint. It finishes it, and publishes it by a rename. A shipper opens it. A worker is killed. The
#   file is cut in its own inode, so the shipper reads half and then a proper end. Natively no failure can show half of a file that is published so. No warning.
# Cause: crates/rollback/src/restore/content.rs:271 restores in place whoever reads the file. mod.rs:174 also cuts it before line 175 moves its name back, so
#   even a later open can get half. Read; the outcome fits it.
# Fix: If the job has renamed a file since the cut, take that name away first, and give the job a new inode if anybody has the old one open (a lease tells).
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
mkdir outbox
begin 'open draft w' 'put first' 'meet one' 'put last' close 'mv draft outbox/result' 'meet two'
save_at one; pass one; at two
exec 5<outbox/result
rm ../signs/one
[ -n "${CONTROL:-}" ] || kill_worker
cat <&5 >shipped; exec 5<&-
pass one two; finish
[ "$(xargs <shipped)" = "first last" ] && holds "the reader got the whole result"
bug "a reader of the finished result got only \"$(xargs <shipped)\", and then a proper end"
