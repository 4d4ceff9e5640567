# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts. The documents
#   describe the move, but the rule is that a warning is no fix.
# Happens: A total is updated under a flock, by writing a draft and renaming it, as git and most careful programs do. After its checkpoint the job adds 1.
#   Another process adds 1000. A worker is killed. The other's version is set aside, and the job goes on: 101, not 1101, with status 0. Had both written in
#   place, it would have halted.
# Cause: crates/rollback/src/restore/others.rs:408 and removal.rs (spare) set aside another's file at a touched name. Nothing counts an older file that both
#   replace as common. Read; the outcome fits it.
# Fix: Halt, as for a common file, if the job has read and replaced an older file, and others have replaced it since.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs flock
. "$here/turns.sh"
touch lock; echo 100 >total
begin 'meet one' 'open lock r' lock 'load total' 'add 1' 'store draft w' 'mv draft total' close 'meet two'
save_at one; pass one; at two
{ flock -w 20 5 && echo $(($(cat total) + 1000)) >theirs && mv theirs total; } 5<lock || unsure "no turn"
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
[ "$(cat total)" = 1101 ] && holds "both additions count"
bug "status 0 and a total of $(cat total), not 1101"
