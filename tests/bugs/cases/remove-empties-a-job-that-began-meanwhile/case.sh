# Class: lost-data
# Needs: an ordinary fault
# Promise: `remove`: it never removes a running job. `confirmed-kept`
# Happens: `remove` of a stopped job waits some seconds for a silent node. Meanwhile `run` begins afresh in that directory, and confirms a checkpoint.
#   One of them should wait or be refused. `remove` then deletes the new job's record, undo log and stores, and gives 0. The job halts for good.
# Cause: launcher/src/remove.rs:59 clears the directory long after it has ended the record, and never takes the lock of JobDir::claim. Only read.
# Fix: hold that lock throughout, and clear only while the record is the version that `end` wrote. Over ssh, or with large stores, no fault is needed.
#   `jobs --remove-older-than` has the same gap, and also judges every job's age before it removes the first.
# Control: the new job begins after `remove` has ended.
# Repeats: 4 of 4 runs; the control 0 of 3
needs python3 ss
here=$lib/common build halves
start_daemons 3
"$ts" run --hosts $hosts --key "$dir/key" --job-dir "$dir/job" -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
within 30 grep -q first out && kill -TERM $job && ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
kill -STOP ${daemons[2]}
"$ts" remove "$dir/job" & remover=$!
has_called() { ss -Htn state established "( dport = :${ports[2]} )" | grep -q .; }
within 30 has_called || unsure "remove did not call on the node"
[ -z "${CONTROL:-}" ] || within 60 gone $remover
rm out
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
has_begun() { grep -q first out || gone $job; }
within 60 has_begun || unsure "the new job did not start"
gone $job && holds "the new job is refused meanwhile"
checkpoint || unsure "no checkpoint"
ends 60 $remover || unsure "remove did not end"
removed=$status
[ -n "$(find "$dir/job" -name '*-manifest')" ] && kept=1
checkpoint
touch "$dir/gate"
ends 30 $job || status=none
[ -n "${kept:-}" ] || bug "remove gave $removed, and deleted a running job's confirmed checkpoint; that job's status: $status"
[ $status = 0 ] && holds "the new job was left alone"
unsure "status $status"
