# Class: broken-promise
# Needs: an ordinary fault
# Limit: 180
# Promise: `drain-join`, `join` adds a machine.
# Happens: One of a job's two nodes loses its worker three times, so it is used only because checkpoints need it. A third machine joins. The job
#   should have three nodes. It has two, since that one is no longer needed, and its rest grows with no new failure.
# Control: The worker is lost only once.
build rounds; start_daemons 3
"$ts" run --hosts "${hosts%,*}" --key "$dir/key" --placement spread --memory-per-node 256M --job-dir "$dir/job" \
  -- "$dir/rounds" 3 "$dir/go" >"$dir/out" 2> >(cat >"$dir/err") & job=$!
within 30 grep -q '^round' "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
losses() { [ "$(grep -c 'going on from' "$dir/err")" -ge "$1" ]; }
times=3; [ -z "${CONTROL:-}" ] || times=1
for ((i = 1; i <= times; i++)); do
  ((i == 1)) || sleep 11 # Or they would count as one.
  kill -9 "$(worker 1)"; within 40 losses $i && checkpoint || unsure "no recovery: $(tail -n 1 "$dir/err")"
done
[ -n "${CONTROL:-}" ] || grep -q 'keeps failing' "$dir/err" || unsure "it was not found to keep failing"
"$ts" join "$dir/job" "${hosts##*,}" || unsure "the third did not join"
count=$(status "len(s['nodes'])"); touch "$dir/go"
ends 30 $job && [ $status = 0 ] || unsure "it did not finish: $(tail -n 1 "$dir/err")"
[ "$count" = 3 ] || bug "the job had two nodes, and $count after another had joined"
holds "it had three nodes"
