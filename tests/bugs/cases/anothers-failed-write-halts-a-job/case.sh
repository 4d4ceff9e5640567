# Class: lost-job
# Needs: root, for a loop device
# Promise: `finishes`: a job whose own writes have all succeeded ends.
# Happens: While a job runs, another process's write to the same local disk fails. The job halts at its next checkpoint. `resume` goes on.
# Control: The write fails before the job begins.
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../pool ../disk && mount -t tmpfs -o size=8M pool ../pool && truncate -s 128M ../pool/image &&
  mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 -N 64 ../pool/image && mount -o loop ../pool/image ../disk || unsure "cannot mount a loop device"
begin 'write ../disk/out first' 'meet one' 'append ../disk/out second' 'meet two'
save_at one
seq 2000000 >../disk/other; sync ../disk/other && unsure "no write failed"
mount -o remount,size=200M ../pool && rm ../disk/other || unsure "cannot make room"
pass one; at two; checkpoint; pass two; ends 40 $job || unsure "the job did not end"
[ $status = 0 ] || bug "status $status, though none of its writes failed: $(tail -n 1 "$dir/err")"
holds "status 0"
