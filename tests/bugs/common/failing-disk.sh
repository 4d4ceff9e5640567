# failing_disk: makes the directory `disk` an ext4 whose device refuses all but about 7 MB, and only at writeback.
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
failing_disk() {
  mkdir pool disk && mount -t tmpfs -o size=8M pool pool && truncate -s 128M pool/image &&
    mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 -N 64 pool/image && mount -o loop pool/image disk || unsure "cannot mount a loop device"
}
