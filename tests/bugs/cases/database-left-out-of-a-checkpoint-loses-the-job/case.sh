# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`, `confirmed-kept`. It is among the known issues that have no case.
# Happens: The job and another process take turns at a table of 50 MB, under its flock. A checkpoint is confirmed while the other writes. The other ends, and
#   only the job writes again. A worker is killed. The job halts, and must start afresh.
# Cause: crates/rollback/src/file/saving.rs:176 does without the torn file, and restore/others.rs:228 then refuses. Confirmed by the message.
# Fix: Treat the file as not yet written after such a checkpoint, so that it is copied before the job's next write.
# Control: The other process.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 4 of 4 runs; the control holds in 2 of 2
needs python3
. "$here/turns.sh"
yes | head -c 50M >table
begin 'open table r+' lock 'put first' unlock 'meet one' lock 'put second' unlock 'meet two'
at one
[ -n "${CONTROL:-}" ] || { python3 -c '
import fcntl, os, time
table = os.open("table", os.O_WRONLY); open("../began", "w")
while not os.path.exists("../enough"):
    fcntl.flock(table, fcntl.LOCK_EX); os.pwrite(table, os.urandom(8), 1 << 20); fcntl.flock(table, fcntl.LOCK_UN); time.sleep(.005)' & other=$!; within 20 test -e ../began; }
save_at one
touch ../enough; [ -n "${CONTROL:-}" ] || wait $other
pass one; at two
kill_worker
pass two
ends 40 $job || unsure "the job did not end"
[ $status != 0 ] || holds "the job finished"
[ $status = 125 ] || unsure "status $status"
bug "the job halted: $(sed -n 's/.*table: //p' "$dir/err")"
