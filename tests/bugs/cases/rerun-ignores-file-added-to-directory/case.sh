# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: A program lists the directory of samples that its command names, and is stopped. A sample is added, and the same command gives the answer without it.
# Control: the program's own new file in that directory does not stop it (run first, below).
# Limit: 60
build count
try() {
  rm -rf "$dir/job" "$dir/gate" samples; mkdir samples; touch samples/{a,b}
  local command=("$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/count" samples "$dir/gate")
  "${command[@]}" >out & local job=$!
  within 20 test -e samples/index || unsure "the job did not start"
  kill -TERM $job; ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
  touch "$dir/gate" "$@"
  "${command[@]}" >out; status=$?
}
try
[ "$status:$(cat out)" = 0:2 ] || bug "with nothing added, the status is $status"
try samples/c
[ $status = 125 ] || [ "$status:$(cat out)" = 0:3 ] || bug "status $status, with $(cat out) samples of 3"
holds "the answer without the new sample was not given"
