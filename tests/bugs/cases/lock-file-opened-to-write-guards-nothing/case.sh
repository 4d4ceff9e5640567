# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`; docs/files-and-failures.md: the job halts if it has released a lock on an empty file, and others have changed a directory that it
#   listed.
# Happens: As rollback-takes-again-a-lock-that-another-has-used, but the program opens its empty lock file with fopen(name, "w"), as most do. It prints 14
#   where no native run could print other than 10. Status 0, and no warning.
# Cause: crates/origin/src/files/saved/locks.rs:95 takes only files that have no key for guards. One that the job has made or emptied has a key. Read; the
#   outcome fits it.
# Fix: Count every lost lock as a guard, whether or not the job has made or written its file.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs flock
. "$here/turns.sh"
mkdir todo ready; touch lock todo/{0..9}
begin 'open lock w' lock 'count todo' 'meet one' 'count ready' unlock 'meet two' print
save_at one; pass one; at two
flock -w 20 lock mv todo/{0..3} ready/ || unsure "the orders were not moved"
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
[ "$(cat "$dir/out")" = 10 ] && holds "the total is 10"
bug "status 0, and a total of $(cat "$dir/out"), where it has always been 10 under the lock"
