# Class: lost-data
# Needs: an ordinary fault
# Promise: `beside-others`: what others append to a file survives a rollback, or is set aside with a warning. `no-data-loss`.
# Happens: After its checkpoint the job appends to an older, shared file. A worker is killed, and the file goes back. Another process appends a line, and
#   then the job appends its own again. A second worker is killed. The other's line is in no file. Status 0, and no warning. Two resumes do the same.
# Cause: crates/rollback/src/tracker/ledger.rs:296 starts the new epoch's Tail at the file's present length, as if all before that were in the copy. But the
#   copy is the first epoch's, which is shorter. So restore/patch.rs:234 (would_lose) sees none of others' bytes in what it cuts. Read; the outcome fits it.
# Fix: Start the Tail at the kept copy's length, or spare the end whenever the log has OthersWrote. shared_tail, a few lines above, starts in the same way.
# Control: The first kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo old >results
begin 'meet one' 'append results ours' 'meet two'
save_at one
if [ -z "${CONTROL:-}" ]; then
  pass one; at two; rm ../signs/one
  kill_worker
fi
echo other >>results
pass one; within 30 grep -qx ours results || unsure "the job did not append"
kill_worker
pass two; finish
grep -rsqx other . "$dir"/job/tessellate-set-aside-* && holds "the line is kept"
bug "status 0, and another's line is in no file; results has" "$(xargs <results)"
