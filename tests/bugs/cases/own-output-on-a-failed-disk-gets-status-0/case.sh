# Class: lost data
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Shows: A job with a directory but no checkpoints writes to another disk than that of its working directory, by name or through its standard output. The disk fails before the program ends.
#   The job should halt. It records status 0, and the file is gone.
# Seen: with the first fix of `unrelated-disk-holds-up-the-job`.
# Limit: 120
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build writer
# try WAY FILE STDOUT
try() {
  truncate -s 64M "$1.image" && mkfs.ext4 -q "$1.image" && mkdir "$1" && mount -o loop "$1.image" "$1" || unsure "cannot mount a loop device"
  rm -f waiting go
  "$ts" run --nodes 2 --job-dir "$dir/job-$1" --checkpoint-every never -- "$dir/writer" "$2" >"$3" &
  within 30 test -e waiting || unsure "the job did not start"
  # EXT4_IOC_SHUTDOWN, which is what a file system does to itself when its device fails.
  python3 -c 'import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587d, b"\2\0\0\0")' "$1" || unsure "cannot shut it down"
  touch go
  ends 50 $! || unsure "the job did not end"
  umount -l "$1"
  [ $status = 125 ] || bug "status $status, though the disk of its $1 output has failed"
}
cd "$dir"
try named named/out /dev/null
try redirected "" redirected/out
holds "both jobs halted"
