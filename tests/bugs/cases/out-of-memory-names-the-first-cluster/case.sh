# Class: broken promise
# Promise: docs/failures.md: a job halts if its nodes "have too little memory", and says so
# Shows: a job is stopped, goes on with smaller nodes, and outgrows them. The message gives the size of the first cluster, in which it would fit.
# Seen: every time.
build grow
"$ts" run --nodes 2 --memory-per-node 64M --job-dir "$dir/job" -- "$dir/grow" "$dir/gate" 2>>"$dir/err" & job=$!
within 30 grep -q waiting "$dir/err" || unsure "the job did not start"
kill -TERM $job; ends 30 $job && grep -q 'stopped at checkpoint' "$dir/err" || unsure "the job did not stop"
touch "$dir/gate"
"$ts" resume "$dir/job" --nodes 2 --memory-per-node 8M 2>>"$dir/err"
cat "$dir/err"
grep -q 'out of memory' "$dir/err" || unsure "it did not run out of memory"
grep -q "the cluster's 16 MiB" "$dir/err" || bug "the message does not give the present size"
holds "the message gives the present size"
