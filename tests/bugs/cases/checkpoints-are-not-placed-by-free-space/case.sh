# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: A heap of 256 MiB on 4 nodes, whose disks together have room for three copies. No checkpoint can be committed, so a stop loses all the work. `doctor --heap` refuses such disks, but `run` does not know the heap.
# Cause: The heap is all on node 0, each node saves to its own disk, and crates/launcher/src/commit/scribe.rs chooses the second copy's store without regard to room. A node's part is never divided.
# Tried: holding each node to the memory that its disk can save. Here that is 30 MiB each, and the heap would halt as out of memory.
#   With any larger share a second checkpoint has no room: it needs four copies at once, and the disks hold three. So no placement keeps this job committing, and only a refusal would be right.
#   Not tried: dividing a part among stores, which would commit the first checkpoint alone.
# Seen: 3 of 3. Control: it holds with DISK=1100M.
# Limit: 120
needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../disks-of-the-advised-size-hold-no-checkpoint build load
for node in {0..3}; do
  mkdir "$dir/s$node"; mount -t tmpfs -o "size=${DISK:-192M},mode=700" tmpfs "$dir/s$node" || unsure "cannot mount a file system"
done
start_daemons 4
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/load" 256 2>&1 | tee "$dir/err" &
within 40 grep -q loaded "$dir/err" || unsure "the heap was not loaded"
for attempt in {1..4}; do checkpoint && holds "attempt $attempt was committed"; done
bug "the disks have room for three copies, and none of 4 checkpoints could be committed"
