# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: A heap of 256 MiB on 4 nodes, whose disks together have room for three copies. It is all on node 0, and fits no one disk. Its checkpoint must commit.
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
checkpoint || bug "the disks have room for three copies, and no checkpoint could be committed"
kill -9 "${daemons[0]}"
within 40 grep -q "going on from checkpoint" "$dir/err" || bug "the job did not come back from it"
holds "it was committed, and outlasted its node"
