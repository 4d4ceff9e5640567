# Class: wrong answer
# Promise: docs/promises.md, `OutputOnce`: "No byte of piped output is repeated or contradicted."
# Shows: Piped output is held on a network file system, whose server refuses part of it. Room is made, and the cache is dropped. The job should halt, or wait for room and send the right bytes.
#   It sends zeroes down the pipe. netfs.c imitates an NFS client.
# Seen: at 13fc655. Control: it holds with CONTROL=1, where the quota has room.
# Limit: 120
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
room=12m; [ -z "${CONTROL:-}" ] || room=64m
build netfs $(pkg-config --cflags --libs fuse3)
build printer
mkdir "$dir/server" "$dir/net"
mount -t tmpfs -o size=$room,mode=700 quota "$dir/server" || unsure "cannot mount"
"$dir/netfs" "$dir/server" "$dir/net" &
within 10 mountpoint "$dir/net" || unsure "cannot mount"
"$dir/printer" / >right; rm waiting
start_daemons 2
mkfifo pipe; cat pipe >got & reader=$!
TMPDIR=$dir/net "$ts" run --hosts "$hosts" --key "$dir/key" --checkpoint-every 1000h -- "$dir/printer" end >pipe 2> >(tee err >&2) & job=$!
within 30 eval 'test -e waiting || grep -q "waits for room" err' || unsure "the job did not start"
sleep 1
# To open a file there writes its cache back, and drops it.
for file in /proc/$(driver $job)/fd/*; do [[ $(readlink $file) != $dir/net/* ]] || cat $file >/dev/null; done
mount -o remount,size=64m "$dir/server"
touch end
ends 50 $job || unsure "the job did not end"
wait $reader
cmp -n "$(stat -c %s got)" got right || bug "status $status, and $(tr -cd '\0' <got | wc -c) zeroes went down the pipe"
[ $status = 125 ] || { [ $status = 0 ] && cmp got right; } || bug "status $status, with $(stat -c %s got) bytes"
holds "status $status, and no wrong byte was sent"
