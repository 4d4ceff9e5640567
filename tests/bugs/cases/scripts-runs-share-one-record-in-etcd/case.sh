# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `binary`: each run is a job of its own; the script starts from its top, and the stopped run goes on. `same-command`: with no checkpoint, the files are undone.
# Happens: a --binary script has two runs, and --record. The second run's launcher is killed before its first checkpoint. On the same command the first run
#   wipes the second's record, with a warning. The second then starts afresh over its own old rows, which come twice. Status 0.
#   With STOP=1 the script is only stopped, by SIGTERM. The same command is then refused each time, since "the record holds another command's unfinished job".
# Cause: each run gets a directory of its own, but all get the one key. `make_way` (crates/launcher/src/earlier.rs:111) finds the other run there. Read, and
#   confirmed by the messages. By reading, two runs at once refuse each other too.
# Fix: add the name of the run's directory to the key, or refuse --record with --binary.
# Control: the records are in the directories.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
here=$lib/common build steps
needs etcd python3
clients=http://127.0.0.1:$(free_port) peers=http://127.0.0.1:$(free_port)
etcd --data-dir "$dir/etcd" --listen-client-urls $clients --advertise-client-urls $clients --listen-peer-urls $peers \
  --initial-advertise-peer-urls $peers --initial-cluster default=$peers >"$dir/etcd.log" 2>&1 & etcd=$!
within 20 grep -q "ready to serve client requests" "$dir/etcd.log" || unsure "etcd did not start"
record=(--record "etcd://${clients#http://}/job")
[ -z "${CONTROL:-}" ] || record=()
printf '%s\n' "set -e" "$dir/steps 'say indexing'" "$dir/steps 'append table first' 'await ../go' 'append table second'" >"$dir/script"
run=("$ts" run --nodes 2 --job-dir "$dir/jobs" --binary steps "${record[@]}" --checkpoint-every 1000h -- bash "$dir/script")
"${run[@]}" >/dev/null & job=$!
within 30 grep -q first table || unsure "the second run did not start"
family() { for it in $(ps -o pid= --ppid "$1"); do family "$it"; done; echo "$1"; }
if [ -n "${STOP:-}" ]; then kill $job; else family $job | tac | xargs kill -9; fi
ends 30 $job || unsure "the script did not end"
sleep 2; touch ../go
timeout 60 "${run[@]}" >/dev/null; status=$?
[ $status = 0 ] && [ "$(xargs <table)" = "first second" ] || bug "the same command gives $status, and the table has: $(xargs <table)"
holds "each row is there once"
