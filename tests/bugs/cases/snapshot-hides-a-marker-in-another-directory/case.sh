# Class: wrong-answer
# Needs: root, for a loop device
# Promise: `old-directory`: a job's directory from the past is refused.
# Happens: A job reads a note, if there is one, in an older directory on another file system, and later writes that note. Its own directory and its witnesses go back to a snapshot. It reads the forgotten run's note, and ends with status 0.
# Control: Nothing goes back.
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../home ../notes; mount -t tmpfs own /var/tmp && truncate -s 128M ../disk && mkfs.ext4 -q ../disk || unsure "cannot make a file system"
attach() { mount -o loop ../disk ../home || unsure "cannot mount a loop device"; }
detach() { within 10 umount ../home || unsure "cannot unmount"; }
export XDG_STATE_HOME=$dir/home/state
go() { "$ts" "$@" >/dev/null 2>>"$dir/err" & job=$!; }
attach
go run --nodes 2 --memory-per-node 256M --job-dir "$dir/home/job" -- "$dir/turns" 'meet one' '-load ../notes/last' 'add 1' 'store ../notes/last w' 'meet two'
at one; stop; detach; cp --sparse=always ../disk ../snapshot; attach
pass one; go resume "$dir/home/job"; at two; stop
detach; [ -n "${CONTROL:-}" ] || mv ../snapshot ../disk; attach; forget_landmarks; mount -t tmpfs new /var/tmp
pass two; go resume "$dir/home/job"; finish
[ "$(cat ../notes/last)" = 1 ] || bug "status 0, and it read the forgotten run's note"
holds "it read none"
