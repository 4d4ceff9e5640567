# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives any one failure.
# Happens: The job lists its working directory, as Python does for its imports. It has a scratch directory with one file at its checkpoint, and removes it
#   later. It takes no lock. Another task writes a file of its own in the working directory. A worker is killed. The job should go on, and did before 8f31c0c5.
#   It halts: "the job had scratch locked at its checkpoint". A short file from mkstemp does the same, and so does `resume`.
# Cause: crates/rollback/src/tracker/turns.rs:67 (`may_release`) takes any small thing that was made exclusively and removed for a lock. restore/turns.rs:231
#   then halts at any new entry of any listed directory. Read; the message confirms it.
# Fix: Ask for a sign that the name is a lock: it was once found taken, or was made more than once, or is named like one. A name from mkstemp or mkdtemp never is.
# Control: The other task's file.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'count .' 'mkdir scratch' 'write scratch/part 7' 'meet one' 'load scratch/part' 'rm scratch/part' 'rmdir scratch' 'meet two' print
save_at one; pass one; at two
[ -n "${CONTROL:-}" ] || echo finished >other-task.out
kill_worker; pass two
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && [ "$(cat "$dir/out")" = 7 ] && holds "the job went on"
bug "status $status: $(tail -n 1 "$dir/err" | sed 's/.*cannot recover: //')"
