# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts. The documents
#   describe the move, but the rule is that a warning is no fix.
# Happens: Each task of an array does mkdir -p results, and writes its own file there. The job happens to be first. Another task writes results/2, and ends
#   with 0. A worker of the job is killed. The whole directory is renamed, and the job makes a new one. Every status is 0, but results/* lacks the other task's
#   result. One warning is in the job's log.
# Cause: crates/rollback/src/restore/removal.rs:115 sets aside a new directory that holds others' files. Read; the outcome fits it.
# Fix: Leave the directory, with only the job's own files removed, and let the program's repeated mkdir succeed once. Or move it back when the job makes that
#   name again. Else halt.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'meet one' '-mkdir results' 'write results/1 one' 'meet two'
save_at one; pass one; at two
mkdir -p results; echo two >results/2
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
[ "$(cat results/* | xargs)" = "one two" ] && holds "both results are there"
bug "status 0, and results/ has only" "$(cat results/* | xargs)"
