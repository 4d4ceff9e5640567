# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts.
# Happens: A total is changed only under the flock of a separate file. After its checkpoint the job adds 1, and lets go. Another process takes the lock and
#   reads 1. A worker is killed, and the rollback puts 0 back, without the lock. The other writes 11, and the job adds its 1 again: 12. Status 0, and no
#   warning.
# Cause: crates/rollback/src/restore/others.rs:343 asks only whether others have locked the changed file itself. A lock that the job took after the cut, on a
#   file that it does not write, is not even logged (tracker/others.rs, will_take_turns). Read; the outcome fits it.
# Fix: Log each lock that is taken. Before a file that was written under one goes back, take that lock or halt, and treat the file as common.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs flock
. "$here/turns.sh"
touch lock
begin 'write total 0' 'meet one' 'open lock r' lock 'load total' 'add 1' 'store total w' close 'meet two'
save_at one; pass one; at two
exec 5<lock; flock -w 20 5 || unsure "the lock is not free"
seen=$(cat total)
[ -n "${CONTROL:-}" ] || kill_worker
echo $((seen + 10)) >total; exec 5<&-
pass two; finish
[ "$(cat total)" = 11 ] && holds "each addition counts once"
bug "status 0 and a total of $(cat total), not 11: the job's addition counts twice"
