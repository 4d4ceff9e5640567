# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `files`, `right-answer`, `only-time`: names return to the checkpoint, and a failure never costs the answer
# Happens: after its checkpoint a job takes a `mkdir` lock and removes it. Its machine loses power with only the first on disk.
#   `resume` should remove the lock. It leaves it standing as another's, so the program skips its work and gives 0. One that waits would hang.
# Cause: rollback/src/restore/turns.rs:156, leave_locks_to_others, takes anything at a released name for another's. The log's `Released`
#   can reach the disk before the removal does. Only read.
# Fix: log the inode and time of birth of what the job made, and compare. `power-loss-gives-a-jobs-directory-to-nobody` is the same mistake.
# Control: the launcher is killed, and its disk keeps its power.
# Repeats: 3 of 3 runs; the control 0 of 3
if [ $$ != 1 ]; then
  needs_root; needs mkfs.ext4 unshare python3
  exec unshare --mount --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
build program
mkdir disk; truncate -s 64M image
mkfs.ext4 -q image && mount -o loop,commit=300 image disk || unsure "cannot make a file system"
env -C disk "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/program" "$dir" >out 2>"$dir/err" & job=$!
within 30 grep -qx one "$dir/err" && checkpoint || unsure "no checkpoint"
touch "$dir/one"
within 30 grep -qx two "$dir/err" || unsure "it did not get on"
sync -f disk; touch "$dir/two"
within 30 grep -qx end "$dir/err" || unsure "it did not unlock"
kill -9 $job; wait $job
# The job's directory is on another file system, which happens to be written back first.
find "$dir/job" \( -type f -o -type d \) -exec sync {} +
[ -n "${CONTROL:-}" ] || python3 -c "import fcntl, os; fcntl.ioctl(os.open('disk', os.O_RDONLY), 0x8004587d, bytes([2, 0, 0, 0]))" || unsure "cannot cut the power"
within 10 umount disk && mount -o loop image disk || unsure "cannot mount it again"
[ -n "${CONTROL:-}" ] || [ -d disk/lock ] || unsure "the removal had been synced"
cat /proc/sys/kernel/random/uuid >boot; mount --bind boot /proc/sys/kernel/random/boot_id || unsure "no new boot id"
touch "$dir/end"
"$ts" resume "$dir/job" >>out || unsure "resume failed"
[ "$(cat out)" = "done" ] && holds "it took its turn"
bug "status 0, but the job met its own lock from after the checkpoint: $(cat out)"
