# Class: lost-job
# Needs: an ordinary fault
# Promise: `changed-input`: a new time, mode or inode alone is accepted. `same-command`, `slurm`: a script that is run again goes on.
# Happens: A script copies a binary input into place. Its job locks that while it reads, as HDF5 does, and writes reads.h5.counts. The launcher is killed, and
#   the script is run again. The input has the same bytes, so the job should go on, and did before 8f31c0c5. It halts: "another process has changed reads.h5, and
#   may have put in it what the job has written to reads.h5.counts".
# Cause: crates/rollback/src/restore/turns.rs:301 (`check_merged_logs`) takes any output whose name begins with a locked file's for its log, and any new time for
#   a merge. Read; the message confirms it.
# Fix: Know logs by their endings (-wal, -journal), and pass over a file that the job had open only for reading.
# Control: The second copy.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
printf '7 \0' >../reads.h5
cp ../reads.h5 .
begin 'meet one' 'open reads.h5 r' lock 'load reads.h5' close 'store reads.h5.counts w' 'meet two'
save_at one; pass one; at two
kill_launcher
[ -n "${CONTROL:-}" ] || cp ../reads.h5 .
run; sleep 2; pass two
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && [ "$(cat reads.h5.counts)" = 7 ] && holds "the job went on"
bug "status $status: $(tail -n 1 "$dir/err")"
