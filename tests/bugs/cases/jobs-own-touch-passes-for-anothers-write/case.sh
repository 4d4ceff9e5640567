# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives any one failure; `files`: times return to the checkpoint.
# Happens: At its checkpoint the job has an output, and a short temporary file. Then it removes the latter, and sets the output's time, as `touch` or
#   shutil.copystat does. A worker is killed. No other process touches any file, so the job should go on, and did before 8f31c0c5. It halts: "another process has
#   changed out". The earlier build halts so only after a real lock on a directory or an empty file.
# Cause: crates/rollback/src/restore/others.rs:242 (`is_restamped` in `judge_unwritten`) ignores `retimed`, which `judge` heeds. So the file counts as others',
#   and turns.rs:228 halts. Read; the control fits it.
# Fix: Heed `retimed` there, and compare the content.
# Control: The change of time.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
step='touch out'
[ -z "${CONTROL:-}" ] || step='add 0'
begin 'write out 1' 'create-wait scratch' 'meet one' 'rm scratch' "$step" 'meet two'
save_at one; pass one; at two
kill_worker; pass two
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && holds "the job went on"
bug "status $status: $(tail -n 1 "$dir/err" | sed 's/.*cannot recover: //')"
