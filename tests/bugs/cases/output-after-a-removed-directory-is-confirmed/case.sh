# Class: lost data
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Shows: As `own-output-on-a-failed-disk-gets-status-0`, but the first file that the job writes on that disk is in a scratch directory, which it removes.
#   The job should halt. It warns, and records status 0.
# Seen: with the fix of that case.
# Limit: 90
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build writer
cd "$dir"
truncate -s 64M image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk || unsure "cannot mount a loop device"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every never -- "$dir/writer" &
within 30 test -e waiting || unsure "the job did not start"
# EXT4_IOC_SHUTDOWN, which is what a file system does to itself when its device fails.
python3 -c 'import fcntl, os; fcntl.ioctl(os.open("disk", 0), 0x8004587d, b"\2\0\0\0")' || unsure "cannot shut it down"
touch go
ends 50 $! || unsure "the job did not end"
[ $status = 125 ] && holds "the job halted"
[ $status = 0 ] || unsure "status $status"
bug "status 0, though the disk of its output has failed"
