# Class: hang
# Needs: an ordinary fault
# Limit: 200
# Promise: drain-join: "With a stuck disk, threads go on after 4 s, and the change is made or fails in 30 s more."
# Happens: REGRESSION against 4890b782. The drive that has the program's output sticks, and a node is drained. The drain should fail after 34 s, and
#   say why. With over 16 MiB to save on a node, it waits for as long as the drive does, and nothing is said.
# Cause: launcher/src/epoch/rounds/take.rs gives `Hold` its `change` only in the round that holds the threads. In any other, `is_hopeless` (hold.rs)
#   takes the order for a stop, and does not count the launcher's own stall. Read, and the control fits.
# Fix: tell `Hold` of the order in every round, and apart from that whether threads are held. `join` and a warned node's drain go the same way.
# Control: the heap is so small that the first round holds the threads.
# Repeats: 2 of 2 runs; the control 0 of 1; 4890b782 0 of 1
. "$lib/common/drives.sh"
build writer
plug_in 9 "$dir/results"
start_daemons 3
heap=192; [ -z "$CONTROL" ] || heap=12
launch run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1h --placement spread --memory-per-node 300M \
  -- "$dir/writer" "$dir/results/first" "$dir/gate" $heap || unsure "the program did not start: $(said)"
kill -STOP "${drives[9]}"
"$ts" drain "$dir/job" 2 & order=$!
ends 90 $order; has_ended=$?
"$ts" status "$dir/job"; said
kill -CONT "${drives[9]}"
[ $has_ended = 0 ] || bug "the drain has neither ended nor failed after 90 s"
[ $status != 0 ] || unsure "the drain did not need that disk"
finish
holds "the drain failed in time"
