# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a lost machine never costs the right answer.
# Happens: The program writes a count to a file on standard error. The launcher's machine loses power when that is on disk, and the note of it in the job's
#   directory is not. After `resume`, the file has the count twice.
# Cause: crates/streams/src/errors.rs notes each write first, but without a sync.
# Control: The job's disk is synced first.
if [ $$ != 1 ]; then
  needs_root; needs mkfs.ext4 unshare python3
  exec unshare --mount --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/turns.sh"
mkdir ../disk; truncate -s 256M ../image
mkfs.ext4 -q ../image && mount -o loop,commit=300 ../image ../disk || unsure "cannot make a file system"
"$ts" run --nodes 2 --job-dir "$dir/disk/job" --checkpoint-every 1000h -- "$dir/turns" 'meet one' 'meet reads=100' 2>"$dir/err" & job=$!
at one; "$ts" checkpoint "$dir/disk/job" || unsure "no checkpoint"
pass one; at reads=100
kill_launcher; sync "$dir/err"
[ -z "${CONTROL:-}" ] || sync -f ../disk
python3 -c "import fcntl, os; fcntl.ioctl(os.open('../disk', os.O_RDONLY), 0x8004587d, bytes([2, 0, 0, 0]))" || unsure "cannot cut the power"
within 30 umount ../disk && mount -o loop ../image ../disk || unsure "cannot mount it again"
cat /proc/sys/kernel/random/uuid >../boot; mount --bind ../boot /proc/sys/kernel/random/boot_id || unsure "no new boot id"
pass reads=100
"$ts" resume "$dir/disk/job" 2>>"$dir/err" & job=$!
finish
! has_said reads=100 2 || bug "status 0, and the file has the count twice"
has_said reads=100 || bug "status 0, and the count is missing"
holds "the file has the count once"
