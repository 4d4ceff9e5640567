# Class: wrong-answer
# Needs: plain use
# Promise: `drain-join`, `as-linux`: with no failure, the job gives its native result.
# Happens: A shipper removes one finished result every 0.2 s. A node joins. Those that went while its checkpoint was saved are made again, so they are
#   shipped twice. There is no failure and no warning, and the status is 0. drain does the same.
# Cause: A change of nodes runs a whole restore, though the job has done nothing since the cut. Only crates/rollback/src/restore/inputs.rs heeds
#   has_only_paused. Read; the outcome fits it.
# Fix: When the job has only paused, leave all names and content as they are.
# Control: The join: a checkpoint is taken instead.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
mkdir outbox
steps=(); for i in {1..40}; do steps+=("write outbox/$i $i"); done
begin "${steps[@]}" 'write large x' 'meet one'
save_at one
# So that the next checkpoint takes a while to save.
yes | head -c 200M >>large
for i in {1..40}; do rm outbox/$i; sleep .2; done & shipper=$!
if [ -n "${CONTROL:-}" ]; then checkpoint; else "$ts" join "$dir/job"; fi
wait $shipper
pass one
ends 40 $job || unsure "the job did not end"
cat "$dir/err"
again=$(find outbox -name '[0-9]*' | wc -l)
[ "$again" = 0 ] || bug "with no failure, $again results that had been shipped are in the outbox again; status $status"
[ $status = 0 ] || unsure "status $status"
holds "each result was shipped once"
