# Class: wrong answer
# Promise: docs/failures.md: "If the job ends first, the standby exits with the job's status."
# Shows: last night's job gave 0. Tonight's standby starts before `run`, once with the same directory and once with only the same key in etcd.
#   Tonight's job gives 7, and so must the standby. It gave 0 at once.
needs etcd
clients=http://127.0.0.1:$(free_port) peers=http://127.0.0.1:$(free_port)
etcd --data-dir "$dir/etcd" --listen-client-urls $clients --advertise-client-urls $clients --listen-peer-urls $peers \
  --initial-advertise-peer-urls $peers --initial-cluster default=$peers >>"$dir/etcd.log" 2>&1 &
within 20 grep -q "ready to serve client requests" "$dir/etcd.log" || unsure "etcd did not start"

# two_nights FIRST_DIRECTORY SECOND_DIRECTORY [OPTION...]
two_nights() {
  "$ts" run --nodes 2 --job-dir "$dir/$1" "${@:3}" -- /bin/true || unsure "the first job failed"
  "$ts" resume "$dir/$2" --standby "${@:3}" 2>"$dir/$2.said" & standby=$!
  within 30 grep -q finished "$dir/$2.said" || unsure "the standby did not look at the record"
  "$ts" run --nodes 2 --job-dir "$dir/$2" "${@:3}" -- /bin/sh -c 'exit 7'
  [ $? = 7 ] || unsure "the second job failed"
  ends 30 $standby || bug "the standby missed the end of its job"
  [ $status = 7 ] || bug "the standby gave $status, and its job 7"
}
two_nights job job
two_nights monday tuesday --record "etcd://${clients#*//}/nightly"
holds "each standby gave its own job's status"
