# Class: lost job
# Promise: README.md: an unmodified program runs as it does on Linux.
# Shows: old-write-error-halts-a-job, on a disk that the job first meets once a child has run. So it is once the job has gone back to a checkpoint.
#   The halt uses the news up, so `resume` goes on.
# Cause: `syncfs` tells of any failure that no `syncfs` has told of, however old, and does not say whose it was.
# Tried: Using the news up first, which is done until a child runs. From then on, it may be of a write that the child made unseen, or that an earlier launcher did.
#   Passing over the error is `late-write-error-of-a-child-is-unheard`.
# Limit: 90
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../childs-output-on-a-failed-disk-is-confirmed build parent
cd "$dir" && mkdir pool disk && mount -t tmpfs -o size=8M pool pool && truncate -s 128M pool/image &&
  mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 -N 64 pool/image && mount -o loop pool/image disk && cd disk || unsure "cannot mount a loop device"
seq 2000000 >other; sync other && unsure "no write failed"
mount -o remount,size=200M ../pool && rm other || unsure "cannot make room"
cd .. && DISK=disk "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/parent" 'cd $DISK; seq 9 >out' || bug "status $?, though no write has failed since the job began"
holds "status 0"
