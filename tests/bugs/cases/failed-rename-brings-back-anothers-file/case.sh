# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts.
#   docs/files-and-failures.md: a rollback undoes what the job did.
# Happens: The job offers an order to a mailbox with RENAME_NOREPLACE, as mv -n does. That fails, as another's order is there. The consumer serves that and
#   removes it. A worker is killed. The other's order comes back, though the job never changed it, and is served twice. Status 0, and no warning.
# Cause: crates/rollback/src/tracker/renaming.rs:279 (has_failed) takes back only a new name. The records and the kept link of the target stay. Read; the
#   outcome fits it.
# Fix: After a failed call, take back all that it logged. A failed rmdir of another's busy directory brings that back in the same way (tried).
# Control: The failed rename.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
take() { [ ! -e slot ] || { cat slot >>served; rm slot; }; }
attempt='-mv-new draft slot'; [ -z "${CONTROL:-}" ] || attempt='add 0'
begin 'write draft ours' 'meet one' "$attempt" 'meet two'
save_at one
echo theirs >slot
pass one; at two
take
kill_worker
pass two; finish
take
[ "$(grep -cx theirs served)" = 1 ] && holds "the other's order was served once"
bug "status 0, and the orders that were served are" "$(xargs <served)"
