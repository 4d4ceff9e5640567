# Class: lost-data
# Needs: plain use
# Promise: `failed-program`: a program that fails keeps its last checkpoint, and `resume` tries again. Also `confirmed-kept`.
# Happens: A run under --binary has its record in etcd. Its program fails after a confirmed checkpoint. The last line says that the checkpoint
#   is kept, and to run `tessellate resume DIR`. The launcher then deletes DIR, with the undo log and the stores in it, and that command says "there is no" such directory.
#   Here those are both copies. So is lost the only copy of an input that the program had deleted since.
# Cause: `is_kept_for_retry` (crates/launcher/src/earlier.rs:243) reads only a record inside the directory, so `discard` (crates/tessellate/src/venue.rs:123) goes
#   ahead. Read, and the control confirms it.
# Fix: Have the launcher say that it has kept the job, in place of reading the record again. By reading, any error in that read deletes the directory too.
#   `refuse_other_format`, just below, ignores record-location in the same way.
# Control: CONTROL=1 keeps the record in the directory.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
needs etcd python3
here=$lib/common build steps
clients=http://127.0.0.1:$(free_port) peers=http://127.0.0.1:$(free_port)
etcd --data-dir "$dir/etcd" --listen-client-urls $clients --advertise-client-urls $clients --listen-peer-urls $peers \
  --initial-advertise-peer-urls $peers --initial-cluster default=$peers >"$dir/etcd.log" 2>&1 &
within 20 grep -q "ready to serve client requests" "$dir/etcd.log" || unsure "etcd did not start"
record=(--record "etcd://${clients#http://}/job"); [ -z "${CONTROL:-}" ] || record=()
echo precious >reads
"$ts" run --nodes 2 --job-dir "$dir/jobs" --binary steps "${record[@]}" --checkpoint-every 1000h -- \
  env "$dir/steps" "append out first" "await ../go" "rm reads" "append results/out second" >/dev/null 2>"$dir/err" & job=$!
within 30 eval "grep -q first out || gone $job" && grep -q first out || unsure "the job did not start: $(cat "$dir/err")"
job_dir=("$dir"/jobs/steps-*)
"$ts" checkpoint "${job_dir[0]}" || unsure "no checkpoint"
touch ../go; ends 30 $job && [ $status = 1 ] && grep "is kept" "$dir/err" || unsure "the program did not fail: $(cat "$dir/err")"
mkdir results
timeout 60 "$ts" resume "${job_dir[0]}" >/dev/null; status=$?
[ $status = 0 ] && grep -qx second results/out || bug "the checkpoint was said to be kept, and resume gives $status"
holds "it went on from its checkpoint"
