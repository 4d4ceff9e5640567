# Class: lost data
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Shows: A child writes a file in the working directory. The device refuses the blocks later, as a thin volume does when its pool is full. The job should halt. It records status 0, and says nothing.
# Seen: with the fix of `childs-output-lost-with-power`, and at 13fc655.
# Limit: 90
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../childs-output-on-a-failed-disk-is-confirmed build parent
cd "$dir"
mkdir pool disk && mount -t tmpfs -o size=16M pool pool && truncate -s 128M pool/image && mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 -N 64 pool/image &&
  mount -o loop pool/image disk && cd disk || unsure "cannot mount a loop device"
touch out; sync -f .
timeout 60 "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/parent" 'seq 5000000 >out'
status=$?
[ $status = 125 -o $status = 1 ] && holds "the failure was reported, with status $status"
[ $status = 0 ] || unsure "status $status"
dd if=out iflag=direct bs=1M status=none | cmp - <(seq 5000000) || bug "status 0, and the child's output is not on the disk"
unsure "no write failed"
