# Class: broken-promise
# Needs: an ordinary fault
# Promise: `only-time`: the failure of a node may cost only time.
# Happens: After its checkpoint the job makes results/. Another task's mkdir -p finds it, and that task opens it, as cd does. A worker of the job is killed.
#   The directory is removed with no warning, and the job makes another. The other task can never write its result.
# Cause: crates/rollback/src/restore/removal.rs:114 removes a new directory that holds only the job's files, whoever uses it. Read; the outcome fits it.
# Fix: Keep the directory under a hidden name, and move it back when the job makes that name again. That also mends rollback-moves-other-tasks-results-away.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'meet one' '-mkdir results' 'write results/1 one' 'meet two'
save_at one; pass one; at two
mkdir -p results; exec 5<results
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
echo two >/dev/fd/5/2 && holds "the other task could write its result"
bug "the other task's directory has been deleted, so it cannot write its result"
