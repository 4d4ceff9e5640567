# Class: wrong-answer
# Needs: plain use
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts. The documents
#   describe the move, but the rule is that a warning is no fix.
# Happens: The job appends one line to an older, shared file, closes it, and is stopped with a checkpoint. Somebody adds a line with sed -i, or any editor
#   that saves by a rename. resume has nothing to undo, but sets that version aside, with a warning, and brings the old one back. Status 0. The same edit in
#   place stays, or halts the job.
# Cause: crates/rollback/src/restore/others.rs:408 leaves an untouched name to others only if the launcher has lived (may_be_left). Read; the outcome fits it.
# Fix: For an older file, leave it or halt, as for a common file that others have changed.
# Control: The stop and the resume.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 4 of 4 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo old >results
begin 'append results ours' 'meet one'
at one; [ -n "${CONTROL:-}" ] || stop
sed -i '$a other' results
[ -n "${CONTROL:-}" ] || resume
pass one; finish
grep -qx other results && holds "the edit has stayed"
bug "status 0, and results has only" "$(xargs <results)"
