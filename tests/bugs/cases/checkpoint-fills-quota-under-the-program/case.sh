# Class: wrong answer
# Promise: docs/failures.md: "If a checkpoint fails, because a disk is full for example, you get a warning. The job goes on, and the last checkpoint stays good."
# Shows: As checkpoint-fills-disk-under-the-program, under a quota that `statvfs` does not show. So no store can know when to stop, and the program's writes fail.
# Seen: at 13fc655. Control: the same job, with no checkpoint asked for, gives the whole file (run first, below).
# Limit: 180
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
build lines
build netfs -DTRAITS=WRITE_THROUGH $(pkg-config --cflags --libs fuse3)
mkdir "$dir/server" "$dir/disk"
mount -t tmpfs -o size=200M,mode=700 quota "$dir/server" || unsure "cannot mount"
"$dir/netfs" "$dir/server" "$dir/disk" &
within 10 mountpoint "$dir/disk" && cd "$dir/disk" || unsure "cannot mount"

# try CHECKPOINTS: sets $status, and $missing to the number of lines that the output lacks.
try() {
  rm -rf job out "$dir/gate"
  "$ts" run --nodes 2 --no-file-loans --job-dir job --checkpoint-every 1000h -- "$dir/lines" 150 out "$dir/gate" & local job=$! i
  within 30 test -s out || unsure "the job did not start"
  for ((i = 0; i < $1; i++)); do "$ts" checkpoint job && unsure "the checkpoint fitted"; done
  sleep 1; touch "$dir/gate"
  ends 30 $job || unsure "the job did not end"
  missing=$(($(tail -n 1 out | cut -d' ' -f1) - $(wc -l <out)))
  echo "$1 checkpoints: status $status, $(stat -c %s out) bytes of output, $missing lines missing"
}
try 0
[ $status = 0 ] && [ $missing = 0 ] || unsure "the control failed"
try 12
[ $status != 0 ] || [ $missing = 0 ] || bug "status 0, and $missing lines are missing from the output: they were written while a checkpoint had the disk full"
[ $status = 0 ] || bug "the program failed with status $status"
holds "status $status, and no line is missing"
