# Class: wrong answer
# Promise: docs/files-and-failures.md: "A write that fails after the program was told that it succeeded halts the job"
# Shows: As `others-sync-hides-a-write-error-at-exit`, in a job without checkpoints. The job should halt. It gives status 0, with the file cut short.
# Seen: with the fix of that case.
# Limit: 120
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
here=$here/../others-sync-hides-a-write-error-at-exit build unclosed
here=$here/../checkpoint-saves-holes-of-failed-writes-on-nfs build netfs $(pkg-config --cflags --libs fuse3)
mkdir "$dir/server" "$dir/net"
mount -t tmpfs -o size=12m quota "$dir/server" || unsure "cannot mount"
"$dir/netfs" "$dir/server" "$dir/net" &
within 10 mountpoint "$dir/net" || unsure "cannot mount"
"$ts" run --nodes 2 --cores-per-node 1 --checkpoint-every never --job-dir "$dir/job" -- "$dir/unclosed" "$dir/net/out" &
within 30 test -e waiting || unsure "the job did not start"
sync "$dir/net/out" && unsure "no write failed"
touch end
ends 50 $! || unsure "the job did not end"
[ $status = 125 ] && holds "the job halted"
[ $status = 0 ] || unsure "status $status"
bug "status 0, with $(stat -c %s "$dir/server/out") bytes of 16 MiB"
