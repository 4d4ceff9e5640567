# Class: lost data
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Shows: The program writes a file and closes it. The device refuses the blocks later, and another process's sync of the file is told first. The job should halt. It records status 0.
# Limit: 90
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build writer
for pace in 1000h never; do
  mkdir "$dir/$pace" && cd "$dir/$pace" && mkdir pool disk && mount -t tmpfs -o size=8M pool pool && truncate -s 128M pool/image &&
    mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 -N 64 pool/image && mount -o loop pool/image disk || unsure "cannot mount a loop device"
  touch disk/out; sync -f disk
  "$ts" run --nodes 2 --job-dir job --checkpoint-every $pace -- "$dir/writer" &
  within 30 test -e waiting || unsure "the job did not start"
  sync disk/out && unsure "no write failed"
  sync disk/out; sync -f disk # These use up what else there is to tell.
  touch go
  ends 50 $! || unsure "the job did not end"
  [ $status = 125 ] || bug "status $status with checkpoints every $pace, and the output is not on the disk"
done
holds "each job halted"
