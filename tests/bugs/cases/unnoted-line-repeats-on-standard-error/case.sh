# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a lost machine never costs the right answer.
# Happens: As `power-loss-repeats-standard-error`, but the count is not the first line since the checkpoint, so nothing on disk shows that the job wrote it.
if [ $$ != 1 ]; then
  needs_root; needs mkfs.ext4 unshare python3
  exec unshare --mount --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/turns.sh"
mkdir ../disk; truncate -s 256M ../image
mkfs.ext4 -q ../image && mount -o loop,commit=300 ../image ../disk || unsure "cannot make a file system"
"$ts" run --nodes 2 --job-dir "$dir/disk/job" --checkpoint-every 1000h -- "$dir/turns" 'meet one' 'meet two' 'meet reads=100' 2>"$dir/err" & job=$!
at one; "$ts" checkpoint "$dir/disk/job" || unsure "no checkpoint"
pass one two; at reads=100
kill_launcher; sync "$dir/err"
python3 -c "import fcntl, os; fcntl.ioctl(os.open('../disk', os.O_RDONLY), 0x8004587d, bytes([2, 0, 0, 0]))" || unsure "cannot cut the power"
within 30 umount ../disk && mount -o loop ../image ../disk || unsure "cannot mount it again"
pass reads=100
"$ts" resume "$dir/disk/job" 2>>"$dir/err" & job=$!
finish
! has_said reads=100 2 || bug "status 0, and the file has the count twice"
holds "the file has the count once"
