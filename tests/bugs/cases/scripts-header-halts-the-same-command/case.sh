# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`, `slurm`, `workflow`: a script that is run again goes on from the last checkpoint, and output files return.
# Happens: A script writes a table's header, and its job appends the rows by name. The launcher is killed after a checkpoint and one more row. The script
#   is run again, as a requeue does, and writes the same header. The job should go on, and did before 8f31c0c5. It halts, each time: "another process has cut
#   or rewritten it". Nobody but the job's own script has touched the file. After a clean stop it goes on.
# Cause: crates/rollback/src/restore/others.rs:312 (`is_joint`) halts if the file is shorter than at the checkpoint, though all that it lacks is the job's own
#   rows. Read; the message confirms it. A recovery after logrotate's copytruncate of an older log now halts there too.
# Fix: Halt only if the bytes that would come back are not the job's. At least go on if the file is as the job first found it.
# Control: The script does not write the header again.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo header >table
begin 'append table a' 'meet one' 'append table b' 'meet two' 'append table c'
save_at one; pass one; at two
kill_launcher
[ -n "${CONTROL:-}" ] || echo header >table
run; sleep 2; pass two
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && [ "$(xargs <table)" = "header a b c" ] && holds "the job went on"
bug "status $status: $(tail -n 1 "$dir/err")"
