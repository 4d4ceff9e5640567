# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`; docs/files-and-failures.md: the job halts if it has released a lock on an empty file, and others have changed a file that it wrote.
# Happens: The job holds a lock file at its checkpoint. It rewrites a total, and lets go. Another process takes the lock and adds 1000. A worker is killed.
#   The job does not halt: the other's turn is undone, and the total ends as 101, not 1101. Status 0, with a warning that raw blocks are in the job's directory.
# Cause: crates/rollback/src/restore/others.rs:170 looks only at files that stay. One that both have written goes back, and wanted.rs:109 calls it an output
#   because the job emptied it. Read; the outcome fits it.
# Fix: In check_lost_guard, halt for any file that others wrote, or replaced by a rename. The same happens if the job took the lock only after the checkpoint.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs flock
. "$here/turns.sh"
touch lock; echo 100 >total
begin 'open lock r' lock 'meet one' 'load total' 'add 1' 'store total w' unlock 'meet two'
save_at one; pass one; at two
{ flock -w 20 5 && seen=$(cat total) && echo $((seen + 1000)) >total; } 5<lock || unsure "no turn"
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
[ "$(cat total)" = 1101 ] && holds "both additions count"
bug "status 0 and a total of $(cat total), not 1101"
