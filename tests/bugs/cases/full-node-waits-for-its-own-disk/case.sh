# Class: broken promise
# Promise: docs/capacity.md, "Disks".
# Shows: The whole heap is on node 0, and all disks are slow. Those of other nodes than its partner must take some of the checkpoint, and the job must come back from it.
# Limit: 120
needs unshare
grep -qa ld-linux <(head -c 4096 "$ts") || unsure "needs a dynamically linked binary, to slow its disks"
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../disks-of-the-advised-size-hold-no-checkpoint build load
build slow_write -shared -fPIC
for ((node = 0; node < ${NODES:=4}; node++)); do
  mkdir "$dir/s$node"; mount -t tmpfs -o "size=$((4000 + node))M,mode=700" tmpfs "$dir/s$node" || unsure "cannot mount a file system"
done
LD_PRELOAD=$dir/slow_write DISK_MB_S=${DISK_MB_S:-30} start_daemons $NODES
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --memory-per-node 2G -- "$dir/load" "${MIB:-160}" 2>&1 | tee "$dir/err" &
within 40 grep -q loaded "$dir/err" || unsure "the heap was not loaded"
time checkpoint || bug "it has no checkpoint"
[ -n "$(find "$dir/s1" -name '*-node0.*' -size +4M)" ] || bug "node 1's disk stood idle"
kill -9 "${daemons[0]}"
within 40 eval '[ "$(status "s[\"state\"], s[\"recoveries\"]")" = "running 1" ]' || bug "the job did not come back"
holds "other disks took some of it"
