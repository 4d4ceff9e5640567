# Class: lost data
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Shows: A local disk refuses the blocks that a restore writes, so it halts. The disk is mended. The next resume finds the file right in the cache, and gives 0.
# Limit: 90
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../closed-file-forgets-a-write-error build writer
cd "$dir" && mkdir pool disk && mount -t tmpfs -o size=200M pool pool && truncate -s 128M pool/image &&
  mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 -N 64 pool/image && mount -o loop pool/image disk || unsure "cannot mount a loop device"
touch disk/out
"$ts" run --nodes 2 --job-dir job --checkpoint-every 1000h -- "$dir/writer" & job=$!
within 30 test -e waiting && checkpoint || unsure "no checkpoint"
kill -9 $job; wait $job
written=$(cksum <disk/out)
: >disk/out; sync -f disk
fstrim disk && mount -o remount,size=8M pool || unsure "cannot take the room away"
touch go
timeout 40 "$ts" resume job && unsure "no write failed"
mount -o remount,size=200M pool || unsure "cannot make room"
sync -f disk
timeout 40 "$ts" resume job || unsure "the second resume ended with $?"
[ "$(dd if=disk/out iflag=direct bs=1M status=none | cksum)" = "$written" ] || bug "status 0, and the output is not on the disk"
holds "the output was written again"
