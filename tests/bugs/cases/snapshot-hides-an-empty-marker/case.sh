# Class: wrong-answer
# Needs: root, for a loop device
# Promise: `old-directory`: a job's directory from the past is refused.
# Happens: As `snapshot-hides-a-marker-in-another-directory`, but the marker is empty, and the job only tests for it. It skips its work.
# Control: Nothing goes back.
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../home ../notes; mount -t tmpfs own /var/tmp && truncate -s 128M ../disk && mkfs.ext4 -q ../disk || unsure "cannot make a file system"
attach() { mount -o loop ../disk ../home || unsure "cannot mount a loop device"; }
detach() { within 10 umount ../home || unsure "cannot unmount"; }
export XDG_STATE_HOME=$dir/home/state
go() { "$ts" "$@" >/dev/null 2>>"$dir/err" & job=$!; }
echo 'sub meet { print STDERR "$_[0]\n"; select undef, undef, undef, .01 until -e "../signs/$_[0]" }
  meet "one"; $is_done = -e "../notes/done"; open F, ">../notes/done" if !$is_done; meet "two"; exit $is_done * 3' >../tool
attach
go run --nodes 2 --memory-per-node 256M --job-dir "$dir/home/job" -- perl ../tool
at one; stop; detach; cp --sparse=always ../disk ../snapshot; attach
pass one; go resume "$dir/home/job"; at two; stop
detach; [ -n "${CONTROL:-}" ] || mv ../snapshot ../disk; attach; forget_landmarks; mount -t tmpfs new /var/tmp
pass two; go resume "$dir/home/job"; ends 40 $job || unsure "the job did not end"
[ -z "${CONTROL:-}" ] || { [ $status = 0 ] && holds "it went on"; }
[ $status = 125 ] && grep -q 'notes/done.*--trust-copy' "$dir/err" || bug "status $status: it found the forgotten run's marker"
rm ../notes/done; go resume "$dir/home/job" --trust-copy; succeeds
holds "it halted, and went on without the marker"
