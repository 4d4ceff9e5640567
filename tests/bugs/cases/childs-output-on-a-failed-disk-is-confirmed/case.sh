# Class: lost data
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Shows: A child writes to a disk that the program itself never touches, and the disk fails before that is synced. The job should halt. It warns, and records status 0.
# Seen: with the fix of that case, and at 13fc655.
# Limit: 90
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build parent
cd "$dir"
truncate -s 64M image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk || unsure "cannot mount a loop device"
"$ts" run --nodes 2 --job-dir job -- "$dir/parent" 'cd disk && seq 100000 >out && cd .. && touch waiting && until [ -e go ]; do sleep .1; done' &
within 30 test -e waiting || unsure "the job did not start"
# EXT4_IOC_SHUTDOWN, which is what a file system does to itself when its device fails.
python3 -c 'import fcntl, os; fcntl.ioctl(os.open("disk", 0), 0x8004587d, b"\2\0\0\0")' || unsure "cannot shut it down"
touch go
ends 50 $! || unsure "the job did not end"
[ $status = 125 ] && holds "the job halted"
[ $status = 0 ] || unsure "status $status"
within 10 umount disk && mount -o loop image disk || unsure "cannot mount it again"
seq 100000 | cmp - disk/out || bug "status 0, and the child's output is lost"
unsure "the output was on disk already"
