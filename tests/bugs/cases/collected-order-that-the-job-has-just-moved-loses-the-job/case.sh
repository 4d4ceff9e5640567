# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`; `files`: files that the job renamed return to the checkpoint.
# Happens: After its checkpoint the job reads todo/1, and moves it to served/. A cleaner empties served/. A worker is killed. The job halts, as todo/1 is
#   missing, and so does every resume. The order is nowhere, and its result was only in the job's memory.
# Cause: crates/rollback/src/tracker/renaming.rs keeps no link for a file that only moves. The fix of job-is-lost-when-a-file-that-it-moved-is-collected
#   covers only moves from before the cut. Read; the outcome fits it.
# Fix: Keep a link until the next commit, as for an unlink.
# Control: The cleaner.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 4 of 4 runs; the control holds in 2 of 2
. "$here/turns.sh"
mkdir todo served; echo 1 >todo/1
begin 'meet one' 'load todo/1' 'mv todo/1 served/1' 'meet two' print
save_at one; pass one; at two
[ -n "${CONTROL:-}" ] || rm served/1
kill_worker
pass two
ends 40 $job || unsure "the job did not end"
[ $status != 0 ] || holds "the job finished"
[ $status = 125 ] || unsure "status $status"
cat "$dir/err"; resume --keep-new-files; ends 40 $job; cat "$dir/err"
bug "the job halted, and resume gave $status"
