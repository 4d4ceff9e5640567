# Class: broken-promise
# Needs: plain use
# Limit: 200
# Promise: `memory-budget`: a node holds its budget, 500 MB for the runtime, and an eighth more for a forked child.
# Happens: A program with a heap of 800 MiB, on two nodes of 600, forks a child that changes a word of each page and exits. The child's node grows
#   by a page for each page that it changes: to over 1,250 MiB, where 1,175 are allowed. Under a scheduler's limit it would be killed. With 700 MiB
#   on nodes of 560, `peak_runtime_bytes` was 778 MB for that node, and the answer was right.
# Cause: The child runs in its parent's memory, and `UndoLog::before_store` (crates/worker/src/faults/undo.rs:53) keeps each old page in the
#   worker's own heap. Nothing counts or bounds that but the child's deadline: a second for each GB of the heap, and a minute more if the cluster has no
#   room for a copy. Read, and the growth and the control fit. Inferred: at the 50 MB/s seen here, a heap of 240 GB gives a log of 12 GB even with room.
# Fix: Give the child its copy, or halt, once the log has an eighth of the budget. Or keep old pages in the job's memory, where they can be evicted.
# Control: The child only reads.
# Repeats: 3 of 3 runs; the control 0 of 2
build trial
allowed=$((600 + 500 + 600 / 8)) most=0
"$ts" run --nodes 2 --memory-per-node 600M --job-dir "$dir/job" --checkpoint-every never -- "$dir/trial" 800 ${CONTROL:+read} >"$dir/out" 2>"$dir/err" &
job=$!
within 30 worker 1 || unsure "the job did not start"
workers="$(worker 0) $(worker 1)"
until gone $job; do
  for pid in $workers; do
    held=$(awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status" 2>/dev/null)
    [ "${held:-0}" -le $most ] || most=$held
  done
  [ $most -le $((allowed + 75)) ] || bug "a node held $most MiB, and $allowed are allowed"
  [ $SECONDS -lt 180 ] || unsure "the job has not ended"
  sleep .5
done
[ $most -le $allowed ] || bug "a node held $most MiB, and $allowed are allowed"
grep -q right "$dir/out" || grep -q 'out of memory' "$dir/err" || unsure "the job failed: $(tail -1 "$dir/err")"
holds "no node held over $most MiB"
