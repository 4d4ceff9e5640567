# Class: lost-data
# Needs: a rare fault or timing
# Promise: `workflow`: outputs that the engine deleted come back. files-and-failures: if the deletion may have followed a signal to stop, the stop takes no
#   checkpoint. `confirmed-kept`.
# Happens: The job appends rows to its output by name, and has a confirmed checkpoint. An engine cancels it: the output is deleted, a worker is killed, and
#   SIGTERM reaches the launcher just after the recovery. The same command gives 0, and the rows from before the checkpoint are gone. Without the kill they
#   come back, as they did with it before 8f31c0c5.
# Cause: crates/rollback/src/restore/others.rs:444 (`is_idle_queue`) gives the file up, and the new ledger has no `last_loss`. So the stop commits a checkpoint
#   without it. Read; the control fits it.
# Fix: Set `last_loss` when a restore gives a file up, or leaves it emptied.
# Control: The kill.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'append rows a' 'meet one' 'append rows b'
save_at one
victim=$(worker 1)
rm rows
# The engine is busy in the directory, so nothing shows that the deletion came before the signal.
while touch .; do sleep .1; done &
[ -n "${CONTROL:-}" ] || { kill -9 "$victim"; within 30 grep -q 'going on from' "$dir/err" || unsure "no recovery"; }
stop
run; sleep 2; pass one; finish
[ "$(xargs <rows)" = "a b" ] && holds "the output came back"
bug "status 0, and the output has only: $(xargs <rows)"
