# Class: lost-job
# Needs: plain use
# Promise: `stop`, `resume`, `slurm`: a stopped job goes on.
# Happens: The job lists its working directory, and holds `flock` on its own output, which is still a short text. It is stopped cleanly. An unrelated file
#   appears in the directory. `resume` should go on, and did before 8f31c0c5. It halts: "the job had out locked at its checkpoint".
#   With SCRIPT=1 nobody else makes a file. The job's script writes the first line of another of its outputs again, and the same command halts.
# Cause: crates/origin/src/files/saved/locks.rs:98 now lists every lost lock, also those of files that the job writes, and a new launcher has lost them all.
#   crates/rollback/src/restore/turns.rs:81 (`is_guard`) takes any text of up to 64 KiB for a guard. Read; the message confirms it.
# Fix: A file to which the job keeps adding under its lock is locked for its own sake. Under the same command, excuse what the script has written, as
#   `may_be_scripts` does for names.
# Control: The other file, or the script's second write.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo header >summary
begin 'count .' 'open out w' lock 'put a' 'write summary one' 'meet one' 'put b'
at one; stop
if [ -n "${SCRIPT:-}" ]; then
  [ -n "${CONTROL:-}" ] || echo header >summary
  run; sleep 2
else
  [ -n "${CONTROL:-}" ] || echo finished >other-task.out
  resume
fi
pass one
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && [ "$(xargs <out)" = "a b" ] && holds "the job went on"
bug "status $status: $(tail -n 1 "$dir/err")"
