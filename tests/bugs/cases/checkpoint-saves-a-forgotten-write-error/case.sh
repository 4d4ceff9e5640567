# Class: lost data
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Shows: closed-file-forgets-a-write-error, with a checkpoint and a resume before the exit. The checkpoint is confirmed, and the next launcher hears of no failure.
# Limit: 90
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../closed-file-forgets-a-write-error build writer
cd "$dir" && mkdir pool disk && mount -t tmpfs -o size=8M pool pool && truncate -s 128M pool/image &&
  mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 -N 64 pool/image && mount -o loop pool/image disk || unsure "cannot mount a loop device"
touch disk/out; sync -f disk
"$ts" run --nodes 2 --job-dir job --checkpoint-every 1000h -- "$dir/writer" & job=$!
within 30 test -e waiting || unsure "the job did not start"
sync disk/out && unsure "no write failed"
written=$(cksum <disk/out)
mount -o remount,size=200M pool || unsure "cannot make room"
sync disk/out; sync -f disk # These use up what else there is to tell.
checkpoint && kill -9 $job
ends 30 $job || unsure "the job did not end"
touch go
timeout 40 "$ts" resume job || unsure "the resume ended with $?"
[ "$(dd if=disk/out iflag=direct bs=1M status=none | cksum)" = "$written" ] || bug "status 0, and the output is not on the disk"
holds "the output was written again"
