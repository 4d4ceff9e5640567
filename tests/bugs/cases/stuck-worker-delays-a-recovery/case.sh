# Class: broken-promise
# Promise: `runs-again-soon`: threads run again within 10 s of a kill.
# Happens: the drive of node 1 hangs under a write of its worker's, and is left out. Node 2 is then killed. Threads run again after 16 s.
# Cause: the old worker of node 1 cannot end. The launcher waits out its lease, and its daemon then waits 8 s more before it starts another.
# Control: the drive does not hang.
# Limit: 200
. "$here/drives.sh"
plug_in 1; start_daemons 4
start 16
old=$(worker 1)
[ -n "${CONTROL:-}" ] || kill -STOP ${drives[1]}
checkpoint || unsure "no checkpoint"
[ -n "${CONTROL:-}" ] || grep -q '^State:.D' /proc/$old/task/*/status || unsure "the worker is not stuck"
kill -9 "${daemons[2]}"; began=${EPOCHREALTIME/./}
within 70 grep -q "going on from" "$dir/err" || bug "the job did not go on: $(said)"
took=$(((${EPOCHREALTIME/./} - began) / 1000)); said
[ $took -le 10000 ] || bug "threads ran again $took ms after the kill"
goes_on || bug "the job stands still"
kill -CONT ${drives[1]}
within 60 test ! -e /proc/$old || bug "the old worker was never reaped"
finish
holds "threads ran again after $took ms"
