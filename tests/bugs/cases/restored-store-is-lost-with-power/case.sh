# Class: lost job
# Promise: docs/promises.md, `Finishes`
# Shows: a node's store is copied back from a backup, and its daemon is started on it. The power fails before the kernel has written the copy out.
#   The store's identity is then empty, so it counts as a stranger, whatever it has confirmed meanwhile.
#   `scripts/campaign-faults --seed 325752 --trials 16 --only 9` loses a job in this way.
# Seen: at 13fc655 too.
# Limit: 60
if [ $$ != 1 ]; then
  needs_root; needs mkfs.ext4 unshare python3
  exec unshare --mount --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir disk; truncate -s 64M image
mkfs.ext4 -q image && mount -o loop image disk || unsure "cannot make a file system"
ln -s "$PWD/disk/store" "$dir/s0"; mkdir -m 700 disk/store
start_daemons 1
identity=$(cat disk/store/identity) || unsure "the store has no identity"
kill -9 ${daemons[0]}; wait ${daemons[0]}
cp -a disk/store backup; rm -r disk/store; mv backup disk/store
start_daemon 0
# Commits the journal, as a checkpoint would. Then the disk loses whatever was not synced.
echo x >disk/other; sync disk/other disk
python3 -c "import fcntl, os; fcntl.ioctl(os.open('disk', os.O_RDONLY), 0x8004587d, bytes([2, 0, 0, 0]))" || unsure "cannot cut the power"
kill -9 ${daemons[0]}; wait ${daemons[0]}
umount disk && mount -o loop image disk || unsure "cannot mount it again"
[ "$(cat disk/store/identity)" = "$identity" ] || bug "the store has lost its identity"
holds "the store is still itself"
