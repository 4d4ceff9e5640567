# Class: lost-job
# Needs: plain use
# Promise: `drain-join`: drain and join lose no work. `exit-status`: an error says what to do.
# Happens: A shipper is removing results that the job has long closed. A node joins. With no failure at all, the job blames the new node, and then halts with
#   'restoring outbox/83: No such file or directory'. drain does the same.
# Cause: A change of nodes runs a whole restore. crates/rollback/src/restore/survey.rs finds each file, and content.rs (stage_survivor) and restored.rs open
#   it later by name, and fail if it has gone. Read; the outcome fits it.
# Fix: Touch no closed file when the job has only paused (has_only_paused). In a real recovery, plan again or do without one that goes meanwhile.
# Control: The join: a checkpoint is taken instead.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs python3
. "$here/turns.sh"
mkdir outbox
steps=(); for i in {1..1000}; do steps+=("write outbox/$i $i"); done
begin "${steps[@]}" 'meet one'
save_at one
python3 -c '
import os, time
for i in range(1, 1001): os.remove(f"outbox/{i}"); time.sleep(.005)' & shipper=$!
within 10 test ! -e outbox/1
if [ -n "${CONTROL:-}" ]; then checkpoint; else "$ts" join "$dir/job"; fi
wait $shipper || unsure "the shipper failed"
pass one
ends 40 $job || unsure "the job did not end"
cat "$dir/err"
[ $status = 0 ] && holds "the job finished"
[ $status = 125 ] || unsure "status $status"
bug "with no failure, the job halted: $(tail -n 1 "$dir/err")"
