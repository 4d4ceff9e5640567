# Class: wrong answer
# Promise: docs/files-and-failures.md: "A write that fails after the program was told that it succeeded halts the job, before any later checkpoint"
# Shows: As `checkpoint-saves-holes-of-failed-writes-on-nfs`, but another process syncs the file first, and is told of the failure. The checkpoint then saves what is left, and the resumed job exits 0.
# Seen: 3 of 3. Control: that other case.
# Limit: 120
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
room=12m here=$here/../checkpoint-saves-holes-of-failed-writes-on-nfs
build netfs $(pkg-config --cflags --libs fuse3)
mkdir "$dir/server" "$dir/net"
mount -t tmpfs -o size=$room quota "$dir/server" || unsure "cannot mount"
"$dir/netfs" "$dir/server" "$dir/net" &
within 10 mountpoint "$dir/net" || unsure "cannot mount"
build parts
"$dir/parts" right 16 /; rm waiting
job=("$ts" run --nodes 2 --cores-per-node 1 --job-dir "$dir/job" -- "$dir/parts" "$dir/net/out" 16 end open)
"${job[@]}" &
first=$!
within 30 eval "test -e waiting || gone $first" || unsure "the job did not start"
sync "$dir/net/out" && unsure "no write failed"
kill $first; ends 30 $first || unsure "the job did not stop"
mount -o remount,size=64m "$dir/server"
"${job[@]}" &
touch end
ends 50 $! || unsure "the job did not end"
[ $status = 1 -o $status = 125 ] && holds "the failure was reported, with status $status"
[ $status = 0 ] || unsure "status $status"
cmp right "$dir/server/out" || bug "status 0, and the output is wrong"
holds "the file is right"
