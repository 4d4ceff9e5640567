# Class: lost job
# Promise: docs/launching.md, "Where checkpoints go".
# Shows: Four hosts have much memory, and disks of 64 MiB. A heap of 72 MiB should commit, since together they hold it three times. It only gets a warning at the start.
# Cause: The heap is all on node 0, and a node's part is never divided among mirrors.
# Tried: holding each node to the memory that its mirror can save. That halted jobs which can commit (`job-that-fits-halts-for-small-mirrors`). Not tried: dividing a part.
# Seen: 3 of 3. Control: it holds with MEMORY=24M.
# Limit: 120
. "$here/disks.sh"
hosts a b c d
start --checkpoint-every 1000h ${MEMORY:+--memory-per-node $MEMORY} -- "$dir/load" 72
within 40 grep -q loaded "$dir/err" || unsure "the heap was not loaded: $(cat "$dir/err")"
checkpoint; status=$?
finish
[ $status = 0 ] || bug "the disks have room for the heap, and it has no checkpoint"
holds "the heap had a checkpoint"
