# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: piped-loop-over-a-variable-shares-one-job, where a shared library reads the variable.
# Limit: 90
build setting -shared -fPIC
build job "$dir/setting"
run() { exec env KMER=$1 "$ts" run -n 2 --job-dir "$dir/job.d" -- "$dir/job"; }
(run 31) > >(cat >out) 2>"$dir/err" & job=$!
within 20 grep -q working "$dir/err" || unsure "the job did not start"
kill -TERM $job; ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
touch "$dir/go"
answer=$(run 21) && [ "$answer" != "result for 21" ] && bug "status 0, and 21 got '$answer'"
holds "no pipe got another's result"
