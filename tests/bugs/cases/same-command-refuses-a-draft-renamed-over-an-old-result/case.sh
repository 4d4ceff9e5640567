# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`, `finishes`: it goes on from the last checkpoint; `changed-input` is about other input only
# Happens: a job writes a draft, has a checkpoint, and renames the draft over an older result. Its launcher is killed. Nobody else has touched a file,
#   so the same command should go on. It is refused: "result has changed since the job left it". No link or recovery is needed.
# Cause: rollback/src/restore/inputs.rs:171, is_as_left, knows a file for the job's only if it is new or written since the cut, and not if it was only
#   moved since. Only read.
# Fix: also accept a file of the checkpoint's that the log has moved there, and that others have not written.
#   `jobs-own-replacement-passes-for-a-changed-input` may be this too.
# Control: there is no older result.
# Repeats: 3 of 3 runs; the control 0 of 3
. "$here/turns.sh"
[ -n "${CONTROL:-}" ] || echo old >result
begin 'append draft 1' 'meet one' 'mv draft result' 'meet two'
save_at one; pass one; at two
kill_launcher; pass two; run
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && holds "the job went on"
grep -q 'has changed' "$dir/err" || unsure "status $status: $(tail -n 1 "$dir/err")"
bug "status $status: $(tail -n 1 "$dir/err")"
