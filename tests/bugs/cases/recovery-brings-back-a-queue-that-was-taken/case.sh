# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts.
#   docs/files-and-failures.md: a rollback undoes what the job did since its checkpoint. They also say that a deleted output comes back, but this file is not
#   the job's.
# Happens: The job appends one order to an older queue file, closes it, and takes a checkpoint. A consumer renames the queue and serves it. A worker is
#   killed. The queue comes back, with another's order too, though the job has not touched it since. Every order is served twice. Status 0, and no warning.
# Cause: crates/rollback/src/restore/others.rs:408 leaves an untouched name to others only if they have put a file there, not if they have taken it away.
#   Read; the outcome fits it.
# Fix: In a recovery, leave absent a name that the job has not touched since and does not have open, as the next checkpoint would. Results that a shipper has
#   taken from an outbox come back in the same way, and so does a queue that was emptied (judge_unwritten).
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo theirs >queue
take() { [ ! -e queue ] || { mv queue taken; cat taken >>served; rm taken; }; }
begin 'append queue ours' 'meet one'
save_at one
take
[ -n "${CONTROL:-}" ] || kill_worker
pass one; finish
take
[ "$(xargs <served)" = "theirs ours" ] && holds "each order was served once"
bug "status 0, and the orders that were served are" "$(xargs <served)"
