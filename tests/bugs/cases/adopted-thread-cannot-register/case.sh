# Class: lost job
# Promise: docs/adopting.md: "from then on the job is like any other"
# Shows: adopt-aborts-program-that-is-making-a-thread without its race. glibc aborts unless this call succeeds, and would trust a CPU's number.
# Limit: 60
build job
"$dir/job" / | grep -q 'result 0' || unsure "needs a kernel with rseq"
"$dir/job" "$dir/go" >out & pid=$!
within 10 grep -q ready out || unsure "it did not start"
"$ts" adopt $pid -n 2 --job-dir "$dir/job.d" 2>"$dir/said" &
within 20 grep -q adopted "$dir/said" || unsure "it was not adopted: $(cat "$dir/said")"
touch "$dir/go"; ends 20 $pid || bug "it hangs"
[ "$status $(tail -n 1 out)" = "0 result 0, no CPU" ] || bug "status $status and '$(tail -n 1 out)'"
holds "the thread registered"
