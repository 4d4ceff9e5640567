# Class: broken promise
# Promise: docs/architecture.md: "Workers run guest code only on a *lease*, so one that is cut off stops before its successor starts."
# Shows: The launcher is killed, and one standing node refuses calls. `resume` leaves that node out, and is killed while it waits for the node's lease to end. The next `resume` waits for nothing.
# Seen: at 13fc655, and with the fix of `resume-over-ssh-waits-out-a-dead-lease`.
# Limit: 90
here=$here/../resume-over-ssh-waits-out-a-dead-lease build waiter
start_daemons 3
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/waiter" "$dir/go" &
launcher=$!
within 30 checkpoint || unsure "no checkpoint"
kill -9 $launcher; wait $launcher
# From outside, this is the same as a firewall that rejects calls to a live node.
kill -9 ${daemons[2]}; wait ${daemons[2]}
began=$(date +%s%3N)
touch "$dir/go"
timeout -s KILL 6 "$ts" resume "$dir/job" || timeout 60 "$ts" resume "$dir/job" || unsure "it did not go on"
took=$(($(date +%s%3N) - began))
[ $took -ge 8000 ] && holds "it went on after $took ms"
bug "the program had finished $took ms into a lease of 8 s"
