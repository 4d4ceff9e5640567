# Class: broken-promise
# Needs: an ordinary fault
# Promise: `right-answer`, `as-linux`: descriptors return to the checkpoint, and a mapping holds its description's lock
# Happens: a program maps a file. After a recovery it locks that descriptor and closes it. The lock goes, though without the fault it stays, as on Linux.
# Cause: `Table::mapped` in crates/origin/src/files/table.rs is not in a checkpoint, so `keep_if_locked_and_mapped` finds no mapping. Only read.
# Fix: save which descriptors are in `mapped`. `Table::forked` forgets them too.
# Control: no node is lost.
# Repeats: 2 of 2 runs; the control 0 of 2
build job
"$ts" run --nodes 3 --job-dir "$dir/job.d" -- "$dir/job" >out 2> >(tee "$dir/err" >&2) & job=$!
within 60 grep -q ready "$dir/err" && "$ts" checkpoint "$dir/job.d" || unsure "no checkpoint"
if [ -z "${CONTROL:-}" ]; then
  kill -9 "$("$ts" status "$dir/job.d" --json | python3 -c "import json,sys; print(json.load(sys.stdin)['nodes'][0]['pids'][-1])")"
  within 30 grep -q "lost node" "$dir/err" || unsure "no node was lost"
fi
touch ../go
ends 60 $job && [ $status = 0 ] || unsure "it does not finish"
[ "$(<out)" = held ] || bug "the lock is $(<out)"
holds "the lock is held"
