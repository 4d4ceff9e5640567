# Class: hang
# Promise: a mapping shows what other processes write to its file
# Shows: a thread polls a mapping while the first thread waits for a child of `vfork`. It never sees the change.
# Limit: 120
build job
echo A >data
"$ts" run --nodes 2 --checkpoint-every never -- "$dir/job" >"$dir/out" &
job=$!
within 60 grep begun "$dir/out" || unsure "it did not begin"
echo B 1<>data
ends 30 $job || bug "it hangs"
[ $status = 0 ] && holds "it saw the change"
bug "status $status"
