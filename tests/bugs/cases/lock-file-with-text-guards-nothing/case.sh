# Class: wrong-answer
# Needs: plain use
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts. `stop`.
# Happens: Ten orders are moved only under a flock, whose file has a line of text. The job is stopped in its section, having counted todo/. Another process
#   takes the lock and moves four orders. resume goes on, counts ready/, and prints 14. Status 0, and no warning. With an empty lock file it halts.
# Cause: crates/origin/src/files/saved/locks.rs:94 takes only directories and empty files for guards. A lock file with a note or a pid, or a locked script or
#   settings file, is none. Read; the outcome fits it.
# Fix: Count every lost lock as a guard.
# Control: The stop and the resume.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs flock
. "$here/turns.sh"
mkdir todo ready; touch todo/{0..9}; echo "Lock this before you move an order." >lock
begin 'open lock r' lock 'count todo' 'meet one' 'count ready' unlock print
at one
[ -n "${CONTROL:-}" ] || stop
flock -w 40 lock mv todo/{0..3} ready/ & mover=$!
[ -n "${CONTROL:-}" ] || { wait $mover; resume; }
pass one; finish
[ "$(cat "$dir/out")" = 10 ] && holds "the total is 10"
bug "status 0, and a total of $(cat "$dir/out"), where it has always been 10 under the lock"
