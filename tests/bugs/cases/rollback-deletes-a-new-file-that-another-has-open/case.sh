# Class: lost-data
# Needs: an ordinary fault
# Promise: `beside-others`: what others append to a file survives a rollback, or is set aside with a warning. `no-data-loss`.
# Happens: After its checkpoint the job makes results, with a header. Another process opens it with >>, and computes. A worker is killed. The rollback
#   unlinks the file, and the job makes another. All that the other process then writes goes to the deleted inode. Status 0, and no warning.
# Cause: crates/rollback/src/restore/removal.rs:46 takes a new file for the job's own if nobody else has written it yet. Only files that the job purely
#   appends to are checked for other writers (content.rs:332). Read; the outcome fits it.
# Fix: Before a name is cleared, ask has_other_writer or try a lease. Then leave the inode at its name, emptied, or set it aside with a warning, or halt.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'meet one' 'write results header' 'append results ours' 'meet two'
save_at one; pass one; at two
exec 5>>results
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
echo other >&5; exec 5>&-
grep -rsqx other . "$dir"/job/tessellate-set-aside-* && holds "the line is kept"
bug "status 0, and another's line is in no file"
