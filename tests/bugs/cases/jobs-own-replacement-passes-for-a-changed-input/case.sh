# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`: it goes on from the last checkpoint; `changed-input` is about other input only.
# Happens: The job renames a link of its own over an older file, and writes a draft. It has a checkpoint and a recovery. Then it renames the draft over the
#   link, and its launcher is killed. Nobody else has touched a file, so the same command should go on. It halts: "result has changed since the job read it".
#   The earlier build does the same.
# Cause: Not traced. The replaced file seems to stay among the inputs (crates/rollback/src/restore/mod.rs:242, `check_inputs`).
# Fix: Drop an input once a checkpoint has the job's own entry at its name.
# Control: The second rename.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo old >result
step='mv draft result'
[ -z "${CONTROL:-}" ] || step='add 0'
begin 'symlink result link' 'meet zero' 'mv link result' 'append link 1' 'mv link draft' 'meet one' "$step" 'meet two'
save_at zero; pass zero; save_at one; kill_worker; pass one; at two
kill_launcher; run; sleep 2; pass two
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && holds "the job went on"
bug "status $status: $(tail -n 1 "$dir/err")"
