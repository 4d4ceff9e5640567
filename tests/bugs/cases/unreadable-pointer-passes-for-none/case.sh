# Class: lost-job
# Promise: `remove`: a command succeeds only if it did what it says. An error is never taken for "absent".
# Happens: a stopped job's record is in etcd, and the file that says so cannot be read just now. `resume` says that the record may be lost. `remove` gives 0,
#   and deletes the undo log and the stores, while etcd still has the job as unfinished. Each should name the file, and change nothing.
# Cause: `record::pointer` gives `None` for any error.
needs_root; needs setpriv
. "$here/../record-fills-etcd/etcd.sh"
build halves; start_etcd
"$ts" run --nodes 2 --job-dir "$dir/job" --record "etcd://127.0.0.1:$eport/job" -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
within 30 grep -q first out && checkpoint || unsure "no checkpoint"
kill $job; ends 60 $job || unsure "the job did not stop"
chmod 0 "$dir/job/record-location"
for command in remove resume; do
  setpriv --bounding-set -dac_override,-dac_read_search "$ts" $command "$dir/job" >/dev/null 2>"$dir/err"
  [ $? = 125 ] && grep -q "cannot read.*record-location" "$dir/err" || bug "$command did not name the file: $(cat "$dir/err")"
done
chmod 600 "$dir/job/record-location"; touch "$dir/gate"
"$ts" resume "$dir/job" >/dev/null && [ "$(xargs <out)" = "first half second half" ] || bug "the job is lost"
holds "both were refused, and the job went on"
