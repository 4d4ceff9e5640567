# Class: lost job
# Promise: README.md: an unmodified program runs as it does on Linux.
# Shows: Another process's write to a local disk has failed before the job began, and nobody has synced that whole file system since. The disk is well again.
#   The job should give 0. It halts at its exit, or at the first checkpoint after a child. The halt uses the news up, so the next job is not harmed.
# Limit: 90
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../childs-output-on-a-failed-disk-is-confirmed build parent
cd "$dir" && mkdir pool disk && mount -t tmpfs -o size=8M pool pool && truncate -s 128M pool/image &&
  mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 -N 64 pool/image && mount -o loop pool/image disk && cd disk || unsure "cannot mount a loop device"
seq 2000000 >other; sync other && unsure "no write failed"
mount -o remount,size=200M ../pool && rm other || unsure "cannot make room"
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/parent" 'seq 9 >out' || bug "status $?, though no write has failed since the job began"
holds "status 0"
