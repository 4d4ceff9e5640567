# Class: wrong answer
# Promise: the brief, promise 5: "It never mixes pre- and post-crash" state
# Shows: rolled-back-file-system-leaves-new-names, where the last launcher is on another machine.
# Control: it holds with CONTROL=1, where the file system is not rolled back.
# Limit: 120
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build append
mount -t tmpfs own /var/tmp || unsure "cannot mount a tmpfs"
mkdir "$dir/home" "$dir/steps"
truncate -s 128M "$dir/disk" && mkfs.ext4 -q "$dir/disk" || unsure "cannot make a file system"
attach() { mount -o loop "$dir/disk" "$dir/home" || unsure "cannot mount a loop device"; }
detach() { within 10 umount "$dir/home" || unsure "cannot unmount"; }
stop() { kill -TERM $1; ends 30 $1 && [ $status = 143 ] || unsure "the job did not stop"; }
has_all_lines() { [ "$(cat out* | wc -l)" = 100 ]; }
export XDG_STATE_HOME=$dir/home/state
job=$dir/home/job

attach
"$ts" run --nodes 2 --memory-per-node 256M --job-dir "$job" -- "$dir/append" "$dir/steps" >/dev/null &
launcher=$!
within 20 "$ts" checkpoint "$job" || unsure "the job did not start"
stop $launcher
detach; cp --sparse=always "$dir/disk" "$dir/snapshot"; attach

touch "$dir/steps/go"
"$ts" resume "$job" >/dev/null &
launcher=$!
within 30 has_all_lines || unsure "the job did not write its lines"
stop $launcher
detach; [ -n "${CONTROL:-}" ] || mv "$dir/snapshot" "$dir/disk"; attach

rm -rf /var/tmp/tessellate-state-* # As on another machine.
[ -z "${HAS_NO_LANDMARK:-}" ] || forget_landmarks
touch "$dir/steps/end"
"$ts" resume "$job" >/dev/null &
ends 40 $! || unsure "the resume was still running after 40 s"
detach
[ $status = 125 ] && has_all_lines && holds "it halted, and touched no file"
[ $status = 0 ] || unsure "the resume ended with status $status"
has_all_lines && holds "the output has its 100 lines"
bug "status 0 with $(cat out* | wc -l) lines where there should be 100"
