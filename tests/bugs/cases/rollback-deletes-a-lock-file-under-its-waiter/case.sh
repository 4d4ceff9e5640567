# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts.
# Happens: After its checkpoint the job makes a lock file and takes its flock. Another process waits for it. A worker is killed. The rollback deletes the
#   file, the waiter gets the lock of the deleted inode, and the job makes and locks a new one. Both are in the section, and an addition is lost. Status 0, and
#   no warning.
# Cause: crates/rollback/src/restore/others.rs:323 keeps a new lock file only if another process holds a lock at that instant. One that waits, or keeps it
#   open between its turns, does not count. Read; the outcome fits it.
# Fix: Keep the file if any other process has it open, or never remove an empty file that the job has locked: users on other machines cannot be seen.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs flock
. "$here/turns.sh"
echo 0 >total
begin 'meet one' 'open lock w' lock 'load total' 'meet two' 'add 1' 'store total r+' close
save_at one; pass one; at two
{ flock 5; seen=$(cat total); within 3 gone $job; echo $((seen + 1)) >total; } 5>>lock & other=$!
within 10 grep -q -- "-> FLOCK.*:$(stat -c %i lock) " /proc/locks || unsure "nobody waits for the lock"
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish; wait $other
[ "$(cat total)" = 2 ] && holds "both additions count"
bug "status 0 and a total of $(cat total), not 2: the job and the waiter each locked a file of that name"
