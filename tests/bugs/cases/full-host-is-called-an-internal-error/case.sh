# Class: broken-promise
# Promise: CONTRIBUTING.md: "An error is one line that says what to do"
# Shows: a node's kernel has no memory for a page that arrives. The user is told of an internal error.
# Limit: 60
needs strace; needs_root
build job
"$ts" run -n 2 --placement spread --job-dir "$dir/job-dir" -- "$dir/job" >out 2>"$dir/err" & run=$!
within 20 test -e ready || unsure "the job did not start"
pid=$("$ts" status "$dir/job-dir" --json | python3 -c "import json,sys; print(json.load(sys.stdin)['nodes'][1]['pids'][-1])")
strace -f -o /dev/null -e trace=ioctl -e inject=ioctl:error=ENOMEM -p "$pid" 2>"$dir/traced" &
within 10 grep -q attached "$dir/traced" || unsure "needs to be allowed to trace"
touch go
ends 40 $run || bug "the job did not end"
cat "$dir/err"
! grep -q "internal error" "$dir/err" || bug "it is called an internal error"
grep -q "out of memory.*--memory-per-node" "$dir/err" || bug "the cause is not named"
[ "$status $(cat out)" = "0 1048576" ] || bug "status $status, and the answer $(cat out)"
holds "the cause was named, and the job went on to the right answer"
