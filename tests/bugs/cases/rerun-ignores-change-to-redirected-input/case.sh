# Class: wrong answer
# Promise: docs/launching.md: "An input file or the program has been changed. It is refused, and the file is named."
# Shows: A program reads the file that `<` gave it, and closes it before any checkpoint. The job is stopped, the file is corrected, and the same command gives the old answer.
# Limit: 60
build load
echo mistaken >reads
run() { exec "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/load" "$dir/gate" <reads >out; }
(run) 2>"$dir/err" & job=$!
within 20 grep -q loaded "$dir/err" || unsure "the job did not start"
kill -TERM $job; ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
echo corrected >reads; touch "$dir/gate"
(run) 2>"$dir/err"; status=$?
cat "$dir/err"
[ $status = 0 ] && [ "$(cat out)" != corrected ] && bug "status 0, with '$(cat out)'"
[ $status = 0 ] || grep -q 'reads has changed' "$dir/err" || unsure "status $status"
holds "the old answer was not given"
