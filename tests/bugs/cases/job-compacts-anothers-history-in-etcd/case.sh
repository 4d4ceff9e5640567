# Class: lost-data
# Promise: docs/failures.md: a job compacts only an etcd that has nothing but records.
# Happens: etcd has two versions of somebody else's key. Both must be there after a job. This guards the fix of `record-fills-etcd-in-the-end`.
. "$here/../record-fills-etcd/etcd.sh"
build halves; start_etcd
for value in YQ== Yg==; do ask_etcd put "{\"key\": \"YQ==\", \"value\": \"$value\"}" || unsure "cannot put a key"; done
"$ts" run --nodes 2 --job-dir "$dir/job" --record "etcd://127.0.0.1:$eport/job" -- "$dir/halves" out "$dir/gate" & job=$!
within 30 grep -q first out || unsure "the job did not start"
for _ in {1..12}; do checkpoint || unsure "no checkpoint"; done
touch "$dir/gate"; wait $job || unsure "the job failed"
ask_etcd range '{"key": "YQ==", "revision": 2}' || bug "the key's first version is gone"
holds "the key has its history"
