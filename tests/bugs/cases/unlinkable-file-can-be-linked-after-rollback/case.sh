# Class: broken promise
# Promise: docs/failures.md: "A failure costs time, and never the right answer"
# Shows: a file from O_TMPFILE with O_EXCL can never be given a name. After a rollback it can.
# Limit: 60
needs python3; build job
"$ts" run -n 2 --job-dir "$dir/job.d" --checkpoint-every 1000h -- "$dir/job" >"$dir/out" 2> >(cat >"$dir/said") & launcher=$!
within 20 grep -qx one "$dir/said" && "$ts" checkpoint "$dir/job.d" || unsure "it did not start"
touch ../go; within 20 grep -qx two "$dir/said" || unsure "it did not try"
kill -9 "$("$ts" status "$dir/job.d" --json | python3 -c "import json,sys; print(json.load(sys.stdin)['nodes'][1]['pids'][-1])")"
within 20 grep -q 'going on from' "$dir/said" || bug "there was no recovery"
touch ../end; ends 20 $launcher || bug "it hangs"
[ "$status $(cat "$dir/out")" = "0 refused" ] || bug "status $status, and it was $(cat "$dir/out")"
holds "it was refused, as it is natively"
