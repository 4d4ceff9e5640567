# Class: lost job
# Promise: docs/failures.md: "A failure costs time, and never the right answer"
# Shows: a file from O_TMPFILE gets its name after a checkpoint, and a worker is then lost. The program must be able to name it again.
# Limit: 90
build job
"$dir/job" 2>/dev/null & touch ../go ../end; wait $! || unsure "this file system has no O_TMPFILE"
for how in "" unlink; do
  rm -rf out ../go ../end "$dir/job.d" "$dir/said"
  "$ts" run -n 2 --job-dir "$dir/job.d" --checkpoint-every 1000h -- "$dir/job" $how 2> >(cat >"$dir/said") & launcher=$!
  within 20 grep -qx one "$dir/said" && "$ts" checkpoint "$dir/job.d" || unsure "it did not start"
  touch ../go; within 20 grep -qx two "$dir/said" || unsure "it gave no name"
  kill -9 "$("$ts" status "$dir/job.d" --json | python3 -c "import json,sys; print(json.load(sys.stdin)['nodes'][1]['pids'][-1])")"
  within 30 grep -q 'going on from' "$dir/said" || unsure "there was no recovery"
  touch ../end; ends 30 $launcher || bug "it hangs"
  left=$(ls -A | xargs -r grep -H .)
  [ "$status $left" = "0 $([ -n "$how" ] || echo out:result)" ] || bug "status $status, with '$left' $how: $(grep linkat "$dir/said")"
done
holds "the file got its name again"
