# Class: broken-promise
# Needs: an ordinary fault
# Promise: `standby`: if the job ends first, it exits with the job's status; while the record cannot be read, the job waits.
# Happens: etcd goes down just before the program ends, and is back some 20 s later. The launcher does not wait: it empties the stores, and gives 0. The record says for
#   ever that the job is unfinished. The standby takes it over and gives 125, `status` turns from finished to halted, and the next job with that key is refused.
# Cause: `record_exit` (crates/launcher/src/commit/ending.rs:144) tries once, and only warns. `Claim::lead` (resume.rs:310) finds the stores closed, and halts, though
#   status.json had the status. Read, and confirmed by the messages.
# Fix: wait for the record at the exit as at any other time, up to --max-wait. Or have a successor record the status that status.json has for that job.
# Control: etcd answers throughout.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
# Limit: 200
here=$lib/common build steps
needs etcd python3
clients=http://127.0.0.1:$(free_port) peers=http://127.0.0.1:$(free_port)
start_etcd() {
  rm -f "$dir/etcd.log"
  etcd --data-dir "$dir/etcd" --listen-client-urls $clients --advertise-client-urls $clients --listen-peer-urls $peers \
    --initial-advertise-peer-urls $peers --initial-cluster default=$peers >"$dir/etcd.log" 2>&1 & etcd=$!
  within 20 grep -q "ready to serve client requests" "$dir/etcd.log" || unsure "etcd did not start"
}
start_etcd
record=(--record "etcd://${clients#http://}/job")
start_daemons 2
run=("$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" "${record[@]}" --checkpoint-every 1h -- "$dir/steps")
"${run[@]}" "append table first" "await ../go" "append table second" >/dev/null & job=$!
within 30 test -e table && checkpoint || unsure "no checkpoint"
"$ts" resume "$dir/job" --standby >/dev/null & standby=$!
sleep 2
[ -n "${CONTROL:-}" ] || kill -9 $etcd
touch ../go; within 40 gone $job
[ -n "${CONTROL:-}" ] || start_etcd
ends 40 $job; first=$status
ends 60 $standby || bug "the standby outlasts the job"
[ "$(xargs <table)" = "first second" ] || bug "the table has: $(xargs <table)"
state=$(status "s['state']")
"${run[@]}" "say next" >/dev/null; next=$?
[ $status = 0 ] && [ $next = 0 ] || bug "the job gave $first, but its standby gives $status, status says $state, and the next job gives $next"
holds "the standby gave the job's status"
