# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts. `files`: locks
#   are taken again, or the job halts.
# Happens: Ten orders lie in todo/ or ready/, and are moved only under a mkdir lock. The job takes it and counts todo/. A checkpoint follows. It counts
#   ready/ and lets go. Another process takes the lock, and moves four orders. A worker is killed. The job goes on in the middle of its section, and prints 14.
#   Status 0, and no warning.
# Cause: crates/rollback/src/restore/others.rs:149 (check_lost_guard) knows only the kernel's locks. Read; the outcome fits it.
# Fix: Treat a directory, link or small file as a lost guard if the job made it before the cut and has removed it since. If another has that name now, always
#   halt: place_directory takes the other's directory for the job's (will_do).
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
mkdir todo ready; touch todo/{0..9}
begin 'mkdir-wait lock' 'count todo' 'meet one' 'count ready' 'rmdir lock' 'meet two' print
save_at one; pass one; at two
mkdir lock && mv todo/{0..3} ready/ && rmdir lock || unsure "the orders were not moved"
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
[ "$(cat "$dir/out")" = 10 ] && holds "the total is 10"
bug "status 0, and a total of $(cat "$dir/out"), where it has always been 10 under the lock"
