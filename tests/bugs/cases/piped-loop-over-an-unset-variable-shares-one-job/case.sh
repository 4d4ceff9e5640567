# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: piped-loop-over-a-variable-shares-one-job, where one of the two commands leaves the variable unset.
# Control: `resume` goes on after the refusal (part of this case).
# Limit: 90
build job
run() { exec env ${1:+KMER=$1} "$ts" run -n 2 --job-dir "$dir/job.d" -- "$dir/job"; }
for pair in 31: :21; do
  first=${pair%:*} second=${pair#*:}
  rm -rf "$dir"/{job.d,go,err}
  (run $first) > >(cat >out) 2>"$dir/err" & job=$!
  within 20 grep -q working "$dir/err" || unsure "the job did not start"
  kill -TERM $job; ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
  touch "$dir/go"
  if answer=$(run $second); then
    [ "$answer" = "result for ${second:-default}" ] || bug "status 0, and ${second:-default} got '$answer'"
  else
    [ "$("$ts" resume "$dir/job.d")" = "result for ${first:-default}" ] || bug "the refused job did not go on"
  fi
done
holds "no pipe got another's result"
