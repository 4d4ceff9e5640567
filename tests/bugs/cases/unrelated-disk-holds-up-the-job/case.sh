# Class: hang
# Promise: docs/promises.md, `Finishes`.
# Shows: The machine has a disk that the job never touches. It has failed, or it stands still. The program runs a child and ends. The job should give status 0, but it halts, or waits for ever.
# Seen: with the first fix of `childs-output-lost-with-power`. Control: it holds at 13fc655, which synced nothing.
# Limit: 150
needs_root; needs mkfs.ext4 unshare fsfreeze
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build parent
# disk IMAGE SIZE PLACE
disk() { truncate -s "$2" "$1" && mkfs.ext4 -q "$1" && mkdir "$3" && mount -o loop "$1" "$3" || unsure "cannot mount a loop device"; }
try() {
  "$ts" run --nodes 2 --job-dir "$dir/job-$1" -- "$dir/parent" &
  ends 50 $! || bug "the job waits for a disk that is $1, and that it never touched"
  [ $status = 0 ] || bug "status $status, for a disk that is $1, and that the job never touched"
}

disk "$dir/image" 64M "$dir/broken"
# EXT4_IOC_SHUTDOWN, which is what a file system does to itself when its device fails.
python3 -c 'import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587d, b"\2\0\0\0")' "$dir/broken" || unsure "cannot shut it down"
[ -n "${ONLY_STUCK:-}" ] || try broken
umount "$dir/broken"

disk "$dir/outer-image" 128M "$dir/outer"; disk "$dir/outer/image" 64M "$dir/stuck"
echo a >"$dir/stuck/file"
trap 'fsfreeze -u "$dir/outer"' EXIT
fsfreeze -f "$dir/outer" || unsure "cannot freeze the disk"
echo b >>"$dir/stuck/file"
try stuck
holds "the job finished beside a broken disk, and beside a stuck one"
