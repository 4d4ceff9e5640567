# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`, `stop`; `beside-others`: what others append to a file survives a rollback.
# Happens: The job opens a shared results file with O_WRONLY and O_APPEND at its start, to write at its end. After a checkpoint, another task appends its
#   line. A worker is killed. The job halts, as its 'inputs are not as they were'. So does resume, even with --keep-new-files, until the other's line is
#   deleted. A plain stop and resume does the same (tried).
# Cause: crates/origin/src/files/saved/capture.rs:200 takes every open file that has not been written yet for an input, even if it cannot be read. Read; the
#   outcome fits it.
# Fix: A descriptor that is open only to write is no input.
# Control: The other's line.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo old >results
begin 'open results a' 'meet one' 'put ours'
save_at one
[ -n "${CONTROL:-}" ] || echo other >>results
kill_worker
pass one
ends 40 $job || unsure "the job did not end"
[ $status != 0 ] || holds "the job finished"
[ $status = 125 ] || unsure "status $status"
cat "$dir/err"; resume --keep-new-files; ends 40 $job; cat "$dir/err"
bug "the job halted for a file that it cannot read, and resume gave $status"
