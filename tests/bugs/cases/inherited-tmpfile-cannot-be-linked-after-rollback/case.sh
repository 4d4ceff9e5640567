# Class: lost job
# Promise: docs/failures.md: "A failure costs time, and never the right answer"
# Shows: the program inherits a file from O_TMPFILE, and names it after a checkpoint. After a rollback it cannot.
# Limit: 60
needs python3; build job
python3 -c "import os, sys; os.dup2(os.open('.', os.O_RDWR | os.O_TMPFILE), 0); os.execv(sys.argv[1], sys.argv[1:])" \
  "$ts" run -n 2 --job-dir "$dir/job.d" --checkpoint-every 1000h -- "$dir/job" >"$dir/out" 2> >(cat >"$dir/said") & launcher=$!
within 20 grep -qx one "$dir/said" && "$ts" checkpoint "$dir/job.d" || unsure "it did not start"
touch ../go; within 20 grep -qx two "$dir/said" || unsure "it did not try"
kill -9 "$("$ts" status "$dir/job.d" --json | python3 -c "import json,sys; print(json.load(sys.stdin)['nodes'][1]['pids'][-1])")"
within 20 grep -q 'going on from' "$dir/said" || bug "there was no recovery"
touch ../end; ends 20 $launcher || bug "it hangs"
[ "$status $(cat "$dir/out")" = "0 linked" ] || bug "status $status, and it was $(cat "$dir/out")"
holds "it was linked, as it is natively"
