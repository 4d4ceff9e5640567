# A job's directory and its witnesses go back to a snapshot, after a run that has left a marker in ../notes, on another file system.
needs_root; needs mkfs.ext4 unshare perl
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$lib/common . "$lib/common/turns.sh"
mkdir ../home ../notes
export XDG_STATE_HOME=$dir/home/state
attach() { mount -o loop ../disk ../home || unsure "cannot mount a loop device"; }
detach() { within 10 umount ../home || unsure "cannot unmount"; }
go() { : >"$dir/err"; "$ts" "$@" >/dev/null 2>>"$dir/err" & job=$!; }

# forgotten CODE: that Perl sets $is_done if ../notes/done is there, and makes it otherwise. The job must halt, and go on without the marker.
# $before is Perl that runs first, $interrupt ends the first launcher, $always goes to each `resume`, and $options to the last.
forgotten() {
  rm -rf ../disk ../signs/* ../notes/*
  mount -t tmpfs own /var/tmp && truncate -s 128M ../disk && mkfs.ext4 -q ../disk || unsure "cannot make a file system"
  echo 'sub meet { print STDERR "$_[0]\n"; select undef, undef, undef, .01 until -e "../signs/$_[0]" }
    '"${before:-}"'; meet "one"; $marker = $ENV{M} = "../" . "notes/done"; '"$1"'; meet "two"; exit $is_done * 3' >../tool
  attach
  go run --nodes 2 --memory-per-node 256M --job-dir "$dir/home/job" -- perl ../tool
  eval "${interrupt:-at one; stop}"; detach; cp --sparse=always ../disk ../snapshot; attach
  pass one; go resume "$dir/home/job" ${always:-}; at two
  # A stop takes no checkpoint just after a child.
  within 20 "$ts" checkpoint "$dir/home/job" || unsure "no checkpoint"
  stop
  detach; [ -n "${CONTROL:-}" ] || mv ../snapshot ../disk; attach; forget_landmarks; mount -t tmpfs new /var/tmp
  pass two; go resume "$dir/home/job" ${always:-}; ends 40 $job || unsure "the job did not end"
  if [ -z "${CONTROL:-}" ]; then
    [ $status = 125 ] && grep -q 'notes/done.*--trust-copy' "$dir/err" || bug "status $status after: $1"
    rm -r ../notes/done; go resume "$dir/home/job" --trust-copy ${options:-}; succeeds
  else [ $status = 0 ] || bug "status $status, though nothing went back"; fi
  detach; forget_landmarks
}
