# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: old-directory: a job directory that comes back old halts the job.
# Happens: As `snapshot-of-the-last-moment-repeats-lines`, but the volume has the state directory too, and the job goes on from a machine with another /var/tmp.
# Control: It goes on from the same machine.
needs_root; needs mkfs.ext4 unshare fsfreeze
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build hundred
mkdir "$dir/volume" "$dir/signs"
truncate -s 64M "$dir/disk" && mkfs.ext4 -q "$dir/disk" || unsure "cannot make a file system"
attach() { mount -o loop "$dir/disk" "$dir/volume" || unsure "cannot mount a loop device"; }
detach() { within 10 umount "$dir/volume" || unsure "cannot unmount"; }
has_all_lines() { [ "$(wc -l <out)" = 100 ]; }
job=$dir/volume/job
mount -t tmpfs none /var/tmp || unsure "needs a tmpfs"
attach; start_daemons 2
export XDG_STATE_HOME=$dir/volume/state
"$ts" run --hosts "$hosts" --key "$dir/key" --no-standby --job-dir "$job" -- "$dir/hundred" "$dir/signs/go" "$dir/signs/end" >/dev/null & launcher=$!
within 20 "$ts" checkpoint "$job" || unsure "the job did not start"
fsfreeze -f "$dir/volume" || unsure "cannot freeze"
cp --sparse=always "$dir/disk" "$dir/snapshot"; fsfreeze -u "$dir/volume"
touch "$dir/signs/go"
within 30 has_all_lines || unsure "the job did not write its lines"
kill -9 $launcher; wait $launcher
detach; mv "$dir/snapshot" "$dir/disk"; attach
[ -n "${CONTROL:-}" ] || mount -t tmpfs none /var/tmp
touch "$dir/signs/end"
timeout 60 "$ts" resume "$job" >/dev/null; outcome=$?
detach
[ $outcome = 0 ] || [ $outcome = 125 ] || unsure "the resume ended with status $outcome"
has_all_lines && holds "status $outcome, and the output has its 100 lines"
bug "status $outcome with $(wc -l <out) lines where there should be 100"
