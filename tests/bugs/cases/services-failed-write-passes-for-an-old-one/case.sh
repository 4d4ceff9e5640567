# Class: lost data
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Shows: what the fix of `old-write-error-on-another-disk-halts-a-job` must not do. A child has a service write a file, on a disk that the job has not met.
#   That write fails late. Then the child itself writes there. The failure must not be passed over as an old one.
# Limit: 90
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../childs-output-on-a-failed-disk-is-confirmed build parent
cd "$dir" && mkdir pool disk && mount -t tmpfs -o size=8M pool pool && truncate -s 128M pool/image &&
  mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 -N 64 pool/image && mount -o loop pool/image disk || unsure "cannot mount a loop device"
DISK=disk "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/parent" ': >asked; until [ -e served ]; do sleep 0.1; done; cd $DISK; seq 9 >out' 2>"$dir/err" & job=$!
within 40 test -e asked || unsure "the child did not start"
seq 2000000 >disk/other; sync disk/other && unsure "no write failed"
mount -o remount,size=200M pool || unsure "cannot make room"
touch served
ends 40 $job || unsure "the job did not end"
[ $status = 125 ] && grep -q 'has failed' "$dir/err" || bug "status $status, though a write for the job has failed"
holds "the job halted"
