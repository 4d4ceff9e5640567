# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: As `checkpoint-crowds-out-a-childs-output`, but the child deletes what it could not finish, as `gzip` and `sort` do. So the disk has room again when it ends.
# Control: a child whose output fits beside the checkpoint is not halted (run first, below).
# Limit: 90
needs unshare
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build late
mkdir "$dir/disk"; mount -t tmpfs -o size=100M,mode=700 tmpfs "$dir/disk" && cd "$dir/disk" || unsure "cannot mount a file system"
# try SIZE
try() {
  rm -rf job out waiting "$dir/gate"
  "$ts" run --nodes 2 --job-dir job --checkpoint-every 1000h -- "$dir/late" "$dir/gate" "head -c $1 /dev/zero >out || rm out" & local launcher=$!
  within 30 test -e waiting && "$ts" checkpoint job || unsure "no checkpoint"
  touch "$dir/gate"
  ends 40 $launcher || bug "the job hangs"
}
try 5M
[ $status = 0 -a -s out ] || bug "status $status, though there was room"
try 60M
[ $status = 125 -o -s out ] || bug "status $status, with no output"
holds "status $status"
