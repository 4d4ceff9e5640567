# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: `same-command`: with no checkpoint, the files are undone and it starts afresh, also after a killed launcher. `old-disk`: an empty disk is never believed.
# Happens: the launcher is killed before the first checkpoint, and etcd comes back empty, as when both were on a machine that is replaced. The job's directory and
#   undo log are whole. The same command neither undoes the rows that were added, nor is refused, nor warns. They come twice, and the status is 0.
# Cause: `refuse_other_job` (crates/launcher/src/earlier.rs:228) lets an unfinished job that is not in the record pass if it has no checkpoint, though it has an undo
#   log. Read, and confirmed by the run. By reading, so it is if a job with another directory has used the key meanwhile.
# Fix: refuse, or undo, if the directory's last job is unfinished and has an undo log with changes.
# Control: etcd comes back with its data.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
here=$lib/common build steps
needs etcd python3
clients=http://127.0.0.1:$(free_port) peers=http://127.0.0.1:$(free_port)
start_etcd() {
  rm -f "$dir/etcd.log"
  etcd --data-dir "$dir/etcd" --listen-client-urls $clients --advertise-client-urls $clients --listen-peer-urls $peers \
    --initial-advertise-peer-urls $peers --initial-cluster default=$peers >"$dir/etcd.log" 2>&1 & etcd=$!
  within 20 grep -q "ready to serve client requests" "$dir/etcd.log" || unsure "etcd did not start"
}
start_etcd; start_daemons 2
run=("$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --record "etcd://${clients#http://}/job" --
  "$dir/steps" "append table first" "await ../go" "append table second")
"${run[@]}" >/dev/null & job=$!
within 30 grep -q first table || unsure "the job did not start"
sleep 5; kill -9 $job $etcd; wait $job $etcd
[ -n "${CONTROL:-}" ] || rm -r "$dir/etcd"
start_etcd; touch ../go
timeout 60 "${run[@]}" >/dev/null; status=$?
case $status:$(xargs <table) in
  "0:first second") holds "each row is there once" ;;
  125:first) holds "it is refused" ;;
esac
bug "the same command gives $status, and the table has: $(xargs <table)"
