# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`, `resume`, `files`: after the loss of the launcher's machine, the job goes on from its checkpoint
# Happens: a job has a directory of its own at its checkpoint, and removes it. Its machine loses power before that is on disk, so it is there again.
#   `resume` should go on. It halts each time, saying that another process has it as a lock. There is no such process.
# Cause: rollback/src/restore/turns.rs:231 takes anything at a released name for another's, even the inode that the checkpoint has. Only read.
# Fix: compare the inode and time of birth with the checkpoint's. Look at take_guards and leave_locks_to_others, which would leave the job's
#   own lock from after the cut standing, and at lock files and links.
# Control: the launcher is killed, and its disk keeps its power.
# Repeats: 4 of 4 runs; the control 0 of 4
if [ $$ != 1 ]; then
  needs_root; needs mkfs.ext4 unshare python3
  exec unshare --mount --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
here=$lib/common build steps
mkdir disk; truncate -s 64M image
mkfs.ext4 -q image && mount -o loop,commit=300 image disk || unsure "cannot make a file system"
env -C disk "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/steps" 'mkdir scratch' 'say one' "await $dir/go" \
  'rm-r scratch' 'say two' "await $dir/end" >/dev/null 2>"$dir/err" & job=$!
within 30 grep -qx one "$dir/err" && checkpoint || unsure "no checkpoint"
sync -f disk; touch "$dir/go"
within 30 grep -qx two "$dir/err" || unsure "it did not get on"
kill -9 $job; wait $job
[ -n "${CONTROL:-}" ] || python3 -c "import fcntl, os; fcntl.ioctl(os.open('disk', os.O_RDONLY), 0x8004587d, bytes([2, 0, 0, 0]))" || unsure "cannot cut the power"
within 10 umount disk && mount -o loop image disk || unsure "cannot mount it again"
[ -n "${CONTROL:-}" ] || [ -d disk/scratch ] || unsure "the removal had been synced"
cat /proc/sys/kernel/random/uuid >boot; mount --bind boot /proc/sys/kernel/random/boot_id || unsure "no new boot id"
touch "$dir/end"
"$ts" resume "$dir/job" >/dev/null 2>"$dir/err" && holds "it went on"
grep -q 'another process' "$dir/err" || unsure "$(cat "$dir/err")"
bug "resume halts: $(tail -n 1 "$dir/err" | sed "s,$PWD/,,")"
