# Class: hang
# Needs: an ordinary fault
# Promise: `waits`, `max-wait`, `stall-told`: a job that lacks its record says so; --max-wait halts that wait, and a stop signal stops it at the last checkpoint.
# Happens: etcd goes away under two jobs that have a checkpoint. Their threads stand still. One has --max-wait 5s, and the other gets SIGTERM. 90 s later
#   both are still there.
# Cause: `keep_beating` (crates/launcher/src/record/keeper.rs:213) drops its errors, and `await_lease` (line 149) waits with no limit. Neither knows of
#   --max-wait, of a stop, or of what the job says that it waits for. Only read.
# Fix: have a lapsed lease end the epoch, so that the job waits where it does for nodes.
# Control: etcd stays. The job that gets SIGTERM stops, and the other runs on.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
# Limit: 200
here=$lib/common build steps
needs etcd python3
clients=http://127.0.0.1:$(free_port) peers=http://127.0.0.1:$(free_port)
etcd --data-dir "$dir/etcd" --listen-client-urls $clients --advertise-client-urls $clients --listen-peer-urls $peers \
  --initial-advertise-peer-urls $peers --initial-cluster default=$peers >"$dir/etcd.log" 2>&1 & etcd=$!
within 20 grep -q "ready to serve client requests" "$dir/etcd.log" || unsure "etcd did not start"
record=(--record "etcd://${clients#http://}/job")
run() { exec "$ts" run --nodes 2 --job-dir "$dir/$1" --record "${record[1]}-$1" --checkpoint-every 1h "${@:2}" -- "$dir/steps" "append $1 first" "await ../go" >/dev/null 2>"$dir/$1.err"; }
run limited --max-wait 5s & limited=$!
run stopped & stopped=$!
for name in limited stopped; do within 30 test -e $name && "$ts" checkpoint "$dir/$name" || unsure "no checkpoint"; done
[ -n "${CONTROL:-}" ] || kill -9 $etcd
sleep 15; kill $stopped
flaws=()
ends 90 $stopped || flaws+=("SIGTERM does not stop it;")
if [ -z "${CONTROL:-}" ] && ! ends $((${#flaws[@]} ? 1 : 60)) $limited; then
  flaws+=("--max-wait does not halt it;")
  "$ts" status "$dir/limited" | tee /dev/stderr | grep -qiE 'record|etcd' || flaws+=("status does not name the record")
fi
tail "$dir"/*.err
[ ${#flaws[@]} = 0 ] || bug "without etcd: ${flaws[*]}"
holds "no job waited longer than it was told to"
