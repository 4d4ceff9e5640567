# Class: broken-promise
# Promise: `runs-again-soon`: threads run again within 10 s of a kill.
# Happens: the drive of node 1 hangs under a write of its worker's, and is left out. Node 2 is then killed. Threads run again after 16 s.
# Cause: the old worker of node 1 cannot end. The launcher waits out its lease, and its daemon then waits 8 s more before it starts another.
# Limit: 400
. "$here/drives.sh"
plug_in 1; start_daemons 4
start 64
has_its_share() { [ "$(status "s['nodes'][1]['guest_bytes']")" -gt $((8 << 20)) ]; }
within 60 has_its_share || unsure "node 1 holds too little"
old=$(worker 1)
# The drive crawls, so that the worker is still writing when it hangs.
echo 0.5 >"$dir/speed1"
checkpoint & order=$!
is_writing() { readlink /proc/$old/task/*/fd/* | grep -q "^$dir/s1/drafts"; }
within 60 is_writing || unsure "the worker does not write to its drive"
kill -STOP ${drives[1]}; rm "$dir/speed1"
ends 100 $order && [ $status = 0 ] || unsure "no checkpoint"
grep -q '^State:.D' /proc/$old/task/*/status || unsure "the worker is not stuck"
kill -9 "${daemons[2]}"; began=${EPOCHREALTIME/./}
within 70 grep -q "going on from" "$dir/err" || bug "the job did not go on: $(said)"
took=$(((${EPOCHREALTIME/./} - began) / 1000)); said
[ $took -le 10000 ] || bug "threads ran again $took ms after the kill"
goes_on || bug "the job stands still"
kill -CONT ${drives[1]}
within 60 test ! -e /proc/$old || bug "the old worker was never reaped"
finish
holds "threads ran again after $took ms"
