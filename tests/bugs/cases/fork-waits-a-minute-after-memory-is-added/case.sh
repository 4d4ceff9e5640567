# Class: hang
# Needs: plain use
# Promise: `no-hang`, `out-of-memory`, and docs/child-rules.md: a child that waits gets its copy at once, unless there is no room for that.
# Happens: A job with a heap of 40 MiB is stopped on two nodes of 32 MiB, and resumed with `--memory-per-node 200M`, as the docs advise for a job that
#   lacks memory. It then forks a child that reads from a pipe. The whole job stands still for a minute, with nine tenths of its memory free. So it
#   would for each worker of a pool.
# Cause: `has_room_for_copy` (crates/origin/src/process/separate.rs:35) compares the heap with `cluster.memory_bytes`. That is what the program was told
#   at its first start, and crates/launcher/src/epoch/start/plan.rs:135 keeps it for good. Read, and the control fits.
# Fix: Use the sum of this epoch's budgets. It is the same after a `join`. After a `drain` or a loss it errs the other way, and copies with no room.
#   crates/origin/src/process/ran_ahead.rs:67 uses the same figure, and so does crates/linux/src/memory/mod.rs:140 to refuse a mapping of over 64 GiB.
# Control: The job has 200 MiB a node from its start.
# Repeats: 2 of 2 runs; the control 0 of 2
build helper
first=32M; [ -z "${CONTROL:-}" ] || first=200M
"$ts" run --nodes 2 --memory-per-node $first --job-dir "$dir/job" -- "$dir/helper" &
job=$!
within 30 test -e filled || unsure "the job did not start"
kill -TERM $job
ends 30 $job && [ "$status" = 143 ] || unsure "the job did not stop"
touch gate
timeout -s KILL 45 "$ts" resume "$dir/job" --memory-per-node 200M
case $? in 0) holds "the child ran beside its parent" ;; 137) bug "both still wait after 45 s" ;; *) unsure "the job failed" ;; esac
