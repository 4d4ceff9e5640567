# Class: broken-promise
# Promise: `as-linux`: the program works as it does natively
# Shows: `close-drops-a-lock-that-a-mapping-holds`, for each kind and order, and across a stop. The lock must also go when the mapping does, or the job would hang.
# Control: the native run, which is checked first.
build job; echo abc >data
touch go; "$dir/job" ${part:-} || unsure "it fails natively"
rm go ready
"$ts" run --nodes 2 --cores-per-node 1 --job-dir "$dir/job.d" -- "$dir/job" ${part:-} & job=$!
within 60 eval '[ -e ready ] || gone $job' || unsure "it did not start"
kill $job; ends 60 $job
[ $status = 143 ] || bug "status $status before the stop"
touch go
timeout 60 "$ts" resume "$dir/job.d" || bug "status $? after the resume"
holds "each lock lasted as long as its mapping"
