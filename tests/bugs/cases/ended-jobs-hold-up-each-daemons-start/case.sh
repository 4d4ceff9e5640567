# Class: lost job
# Promise: docs/launching.md, "Where checkpoints go".
# Shows: a node's store has the closed ledgers of many jobs, as a mirror soon has. A daemon that starts there must not wait for the disk for each, or one day it is too late.
# Limit: 90
needs strace python3
here=$here/../both-copies-in-one-directory build waiter
start_daemons 2
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/waiter" go >/dev/null & job=$!
within 30 checkpoint || unsure "no checkpoint"
touch go; ends 30 $job || unsure "it did not finish"
kill -9 ${daemons[0]}; wait ${daemons[0]}
ledger=("$dir"/s0/*/ledger)
for number in {100..199}; do cp -a "${ledger%/*}" "$dir/s0/0000000000000$number" || unsure "no ledger was left"; done
rm "$dir/s0/identity"
strace -f -e trace=fsync -o "$dir/syncs" "$ts" node --listen 127.0.0.1:0 --key "$dir/key" --store "$dir/s0" &
within 60 test -e "$dir/s0/identity" || unsure "it did not start"
syncs=$(grep -c fsync "$dir/syncs")
[ "$syncs" -lt 100 ] || bug "it waited for the disk $syncs times"
holds "it waited for the disk $syncs times"
