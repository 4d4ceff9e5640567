# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives any one failure.
# Happens: A file made with O_EXCL is the lock. The job has used it. Another process holds it at the checkpoint, and gives it back. The job uses it again. A
#   worker is killed. The job halts: lock is missing, put back what it had. So does resume, even with --keep-new-files. To put it back is to make a lock that
#   nobody will release.
# Cause: crates/rollback/src/tracker/cut.rs:230 saves another's file at a name that the job had left absent, as an only copy. restore/others.rs:393 does
#   without it only if the job has not touched the name since. Read; the outcome fits it.
# Fix: At a cut, drop a name that the job had left absent. Do without an only copy that the log shows to have gone before the job touched its name.
# Control: The other's turn.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'create-wait lock' 'rm lock' 'meet one' 'create-wait lock' 'rm lock' 'meet two'
at one
[ -n "${CONTROL:-}" ] || (set -C; : >lock) || unsure "the lock is not free"
save_at one
rm -f lock
pass one; at two
kill_worker
pass two
ends 40 $job || unsure "the job did not end"
[ $status != 0 ] || holds "the job finished"
[ $status = 125 ] || unsure "status $status"
cat "$dir/err"; resume --keep-new-files; ends 40 $job; cat "$dir/err"
bug "the job halted for a lock file that another had given back, and resume gave $status"
