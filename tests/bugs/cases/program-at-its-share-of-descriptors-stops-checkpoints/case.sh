# Class: broken-promise
# Needs: plain use
# Promise: `keeps-saving`; docs/rollback-rules.md: the last descriptors are kept back, so that the job can take a checkpoint.
# Happens: Under `ulimit -n 1024`, on 12 nodes, a program opens 740 files, or fewer on EMFILE. Then 64 threads wait in a read of a pipe. Each checkpoint fails with "Too many open files",
#   so a failure loses all work. Release 0.4.0 gives the program fewer files, and takes its checkpoints.
# Cause: The program may now open files until an eighth of the limit is free (crates/origin/src/files/quota.rs:44), where it was a quarter. Lines that are opened later take
#   up to that whole eighth (crates/worker/src/origin/lines.rs:24), and are never closed. Read, and the control fits.
# Fix: Open no line with descriptors that are kept back. `waiting-threads-halt-a-program-that-fills-its-descriptors` is the same in the other order.
# Control: There is no pool.
# Repeats: 3 of 3 runs; the control holds in 3 of 3. Release 0.4.0 holds.
needs prlimit; build buckets
threads=64; [ -z "${CONTROL:-}" ] || threads=0
prlimit --nofile=1024 "$ts" run --nodes 12 --memory-per-node 64M --job-dir "$dir/job" --checkpoint-every 1h -- "$dir/buckets" $threads 2> >(cat >"$dir/err") & job=$!
within 40 grep -q '^ready' "$dir/err" || unsure "it did not start: $(cat "$dir/err")"
said=$(checkpoint 2>&1 || { sleep 2; checkpoint 2>&1; }); saved=$?
touch go; ends 40 $job && [ $status = 0 ] || unsure "the job did not finish: $(cat "$dir/err")"
[[ $saved != 0 && $said = *"Too many open files"* ]] && bug "$(tail -n 1 <<<"$said")"
[ $saved = 0 ] || unsure "$said"
holds "$(grep '^ready' "$dir/err"), it took a checkpoint"
