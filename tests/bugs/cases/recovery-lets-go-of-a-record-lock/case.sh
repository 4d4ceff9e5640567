# Class: lost-job
# Needs: a rare fault or timing
# Promise: `finishes`: a job survives the loss of a node.
# Happens: No regression; 10ef0cda halts too. The job holds a record lock throughout, and locks another byte after its checkpoint. Another process polls
#   for the first. A worker is killed. That process gets the lock, and the job halts: "taking its lock again".
# Cause: `drop_later_locks` in crates/origin/src/files/saved/locks.rs (2926b7c7) unlocks a stray and takes it again, which leaves a gap. Read; the control fits it.
# Fix: Never unlock a byte that the checkpoint holds. Have a checkpoint ask the descriptions that are kept open too.
# Control: The job changes no lock after its checkpoint.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
build locker
touch lock
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/locker" work 2> >(tee ../err >&2) &
job=$!
within 20 grep -q first ../err && checkpoint || unsure "no checkpoint"
"$dir/locker" &
[ -n "${CONTROL:-}" ] || { touch ../more; within 10 grep -q second ../err; } || unsure "no second lock"
for node in 1 2 0 1 2; do gone $job || { kill -9 "$(worker $node)"; sleep 2; }; done
touch ../more ../go
ends 40 $job || bug "it hangs"
[ "$status" = 0 ] || bug "status $status: $(tail -c 100 ../err)"
holds "the job kept its lock, and finished"
