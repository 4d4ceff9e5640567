# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`, `slurm`, `workflow`: a script that is run again goes on from the last checkpoint.
# Happens: A script runs `mkdir -p tmp`, and then a job that makes sure of tmp for each stage, and removes it after each. The launcher is killed, and the script
#   is run again. The job should go on, and did before 8f31c0c5. It halts, each time: "another process holds the lock tmp". No other process is running.
# Cause: crates/rollback/src/restore/turns.rs:125 (`take_guards`) waits for every released name. It lacks the `may_be_scripts` of `check_turns`. Read; the
#   message confirms it. A recovery halts in the same way if another task has run `mkdir -p tmp`.
# Fix: Excuse the script here too. Better, ask for a sign that the name is a lock: this program ignores EEXIST.
# Control: The second `mkdir -p`.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
mkdir -p tmp
begin '-mkdir tmp' 'write stage 1' 'rmdir tmp' 'meet one' '-mkdir tmp' 'write stage 2' 'rmdir tmp' 'meet two'
save_at one; pass one; at two
kill_launcher
[ -n "${CONTROL:-}" ] || mkdir -p tmp
run; sleep 2; pass two
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && [ "$(cat stage)" = 2 ] && holds "the job went on"
bug "status $status: $(tail -n 1 "$dir/err")"
