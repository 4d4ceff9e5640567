# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts.
# Happens: mkdir is the lock, as is usual on NFS. After its checkpoint the job takes it and gives it back. Another process takes it, and is adding to a
#   total. A worker is killed. The rollback removes the other's directory, so both are in the section, and an addition is lost. Status 0, and no warning.
# Cause: crates/rollback/src/restore/removal.rs:37 takes every directory for the job's own, and line 114 removes it if it is empty. The log has no identity
#   for a directory that the job makes (tracker/ledger.rs, was_born). Read; the outcome fits it.
# Fix: Log the inode and birth of each directory that the job makes, and leave another's at a name that the job had left absent. To set it aside would break
#   the lock just the same.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo 0 >total
begin 'meet one' 'mkdir-wait lock' 'rmdir lock' 'meet two' 'mkdir-wait lock' 'load total' 'add 1' 'store total r+' 'rmdir lock'
save_at one; pass one; at two
mkdir lock || unsure "the lock is not free"
seen=$(cat total)
[ -n "${CONTROL:-}" ] || kill_worker
pass two
within 3 gone $job
echo $((seen + 1)) >total; rmdir lock
finish
[ "$(cat total)" = 2 ] && holds "both additions count"
bug "status 0 and a total of $(cat total), not 2: the job went into its section while another had the lock"
