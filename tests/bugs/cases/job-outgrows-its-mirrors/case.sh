# Class: lost job
# Promise: docs/launching.md, "Where checkpoints go".
# Shows: Four hosts have much memory, and disks of 64 MiB. A heap of 72 MiB should commit, since together they hold it three times.
# Limit: 120
. "$here/disks.sh"
hosts a b c d
start --checkpoint-every 1000h ${MEMORY:+--memory-per-node $MEMORY} -- "$dir/load" 72
within 40 grep -q loaded "$dir/err" || unsure "the heap was not loaded: $(cat "$dir/err")"
checkpoint; status=$?
finish
[ $status = 0 ] || bug "the disks have room for the heap, and it has no checkpoint"
holds "the heap had a checkpoint"
