# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: An etcd that never compacts keeps every version of the record, and at its quota refuses all writes. From then on no checkpoint commits.
#   By extrapolation, its default of 2 GiB lasts for a week or more of one job. Here the quota is 64 KiB, and checkpoints follow each other at once.
# Cause: each commit must change the record, and etcd forgets a value only by a compaction, which takes the history of all of its keys. Deleting a key only adds to that.
# Control: it holds with QUOTA=100000000.
# Limit: 900
. "$here/../record-fills-etcd/etcd.sh"
here=$here/../both-copies-in-one-directory build waiter
start_etcd --quota-backend-bytes "${QUOTA:-65536}"
[ -z "${SHARED:-}" ] || ask_etcd put '{"key": "YQ==", "value": "YQ=="}' || unsure "cannot put a key"
"$ts" run --nodes 2 --job-dir "$dir/job" --record "etcd://127.0.0.1:$eport/job" --checkpoint-every 1ms -- "$dir/waiter" "$dir/go" &
is_full() { grep -q NOSPACE "$dir/etcd.log"; }
count=0
has_gone_on() { is_full || { now=$(status "s['checkpoints_committed']") && [ "$now" -gt $count ] && count=$now; }; }
until is_full || [ $count -ge 200 ]; do
  within $((count ? 30 : 100)) has_gone_on || unsure "no checkpoint has followed number $count"
  sleep 1
done
is_full && bug "the record has filled etcd"
holds "200 checkpoints did not fill etcd"
