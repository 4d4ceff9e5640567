# Class: broken-promise
# Needs: two ordinary faults (a drive stops answering, and another of three nodes is lost)
# Promise: `runs-again-soon`: threads run again within 10 s of a kill.
# Happens: Three nodes commit a checkpoint. The drive of one stops answering, and its store is left out. Another node's daemon is then killed. Threads run again after over 30 s.
# Cause: The hung store answers the roll call from the kernel's caches. As only one other is left, each opening takes it back untried, and waits 11 s for it.
# Fix: Make it write first, and open without it if it does not.
# Control: The drive does not stop.
# Found by: the promise check
# Limit: 150
. "$here/drives.sh"
plug_in 1; start_daemons 3
start 16; checkpoint || unsure "no checkpoint"
# A write that stuck under the lock of the job's folder would show in the roll call. So this store is no witness, and has nothing under way.
sleep 6
if [ -z "${CONTROL:-}" ]; then
  kill -STOP ${drives[1]}
  within 60 grep -q 'left out' "$dir/err" || unsure "the hung drive was not left out"
fi
checkpoint || unsure "no second checkpoint"
kill -9 ${daemons[2]}; began=${EPOCHREALTIME/./}
within 60 grep -q "going on from" "$dir/err" || { said; bug "the job did not go on"; }
took=$(((${EPOCHREALTIME/./} - began) / 1000))
said
[ $took -le 10000 ] || bug "threads ran again $took ms after the kill"
finish
holds "threads ran again after $took ms"
