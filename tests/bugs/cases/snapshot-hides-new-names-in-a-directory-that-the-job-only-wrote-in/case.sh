# Class: wrong-answer
# Needs: root, for a loop device
# Promise: `old-directory`: a job's directory from the past is refused.
# Happens: A job numbers its parts by counting those in an older directory on another file system. Its own directory and its witnesses go back to a snapshot. It counts the forgotten run's part, and ends with status 0.
# Control: The job has made that directory.
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../home parts; mount -t tmpfs own /var/tmp && truncate -s 128M ../disk && mkfs.ext4 -q ../disk || unsure "cannot make a file system"
attach() { mount -o loop ../disk ../home || unsure "cannot mount a loop device"; }
detach() { within 10 umount ../home || unsure "cannot unmount"; }
export XDG_STATE_HOME=$dir/home/state
go() { "$ts" "$@" >/dev/null 2>>"$dir/err" & job=$!; }
attach
go run --nodes 2 --memory-per-node 256M --job-dir "$dir/home/job" -- "$dir/turns" 'meet one' 'count parts' 'write parts/0 x' 'meet two' 'store count w'
at one; stop; detach; cp --sparse=always ../disk ../snapshot; attach
pass one; go resume "$dir/home/job"; at two; stop
detach; mv ../snapshot ../disk; attach; forget_landmarks; mount -t tmpfs new /var/tmp
pass two; go resume "$dir/home/job"; ends 40 $job || unsure "the job did not end"
[ $status = 125 ] && grep -q 'parts/0.*snapshot' "$dir/err" && holds "it halted, and named the part"
[ $status = 0 ] || unsure "status $status: $(tail -n 1 "$dir/err")"
[ "$(cat count)" = 0 ] || bug "status 0, and it counted the forgotten run's part"
holds "it counted none"
