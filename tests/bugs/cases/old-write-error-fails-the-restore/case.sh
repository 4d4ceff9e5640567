# Class: lost job
# Promise: docs/failures.md: a halted job keeps its checkpoint, and goes on once the cause is mended
# Shows: after a checkpoint, a network file system refuses a program's writes to eight files, for its quota. The launcher is lost, and room is made.
#   `resume` halts with "restoring ...: Disk quota exceeded", though there is room. Each try gets one file further. netfs.c imitates an NFS client.
# Seen: 3 of 3 at 06dcfd3. Control: it holds with CONTROL=1, where the quota has room, and at 13fc655, which restored into new inodes.
# Limit: 120
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
build netfs $(pkg-config --cflags --libs fuse3)
mkdir "$dir/server" "$dir/net"
mount -t tmpfs -o size=4m quota "$dir/server" || unsure "cannot mount"
"$dir/netfs" "$dir/server" "$dir/net" &
within 10 mountpoint "$dir/net" || unsure "cannot mount"
build parts
"$ts" run --nodes 2 --cores-per-node 1 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/parts" "$dir/net" &
within 30 test -e made && checkpoint || unsure "no checkpoint"
outcome=appended
[ -n "${CONTROL:-}" ] || { cat /dev/zero >"$dir/server/ballast"; outcome=refused; }
touch more
within 30 test -e $outcome || unsure "the writes were not $outcome"
kill -9 $!; wait $!
rm -f "$dir/server/ballast"
touch end
"$ts" resume "$dir/job" --nodes 2 --cores-per-node 1 2>"$dir/said" &
ends 50 $! || unsure "the job did not end"
[ $status = 0 ] || bug "status $status, with room on the disk: $(tail -1 "$dir/said")"
for i in 0 1 2 3 4 5 6 7; do
  head -c 8192 /dev/zero | tr '\0' x | cmp - "$dir/server/part$i" || bug "part$i is wrong"
done
holds "the job went on, and its files are right"
