# Class: broken-promise
# Promise: `full-disk`: what one disk has no room for goes to others. `stop`: no work is lost.
# Happens: someone fills the disk of one node of three just after a checkpoint has begun. The other two are empty, but the checkpoint fails. A stop loses its work in the same way.
# Cause: the checkpoint is laid out by the room that the stores showed at its start, and a full disk earns no second attempt.
# Control: CONTROL=1 does not fill the disk.
# Limit: 240
. "$here/../dead-disk-ends-all-checkpoints/disks.sh"
mkdir "$dir/s0"; mount -t tmpfs -o size=256M,mode=700 tmpfs "$dir/s0" || unsure "cannot mount a file system"
start_daemons 3
where=(--hosts "$hosts" --key "$dir/key" --patience 100s)
start 16
checkpoint || unsure "no first checkpoint"

# during WORD...: gives that order, and fills the disk while a stopped worker holds up its checkpoint.
during() {
  local held order
  held=$(worker 1); kill -STOP "$held"
  "$@" & order=$!
  # The stores are asked for their room at once. If not, the case only tests less.
  sleep 2
  [ -n "${CONTROL:-}" ] || cat /dev/zero >"$dir/s0/filler" 2>/dev/null
  kill -CONT "$held"
  wait $order
}
during checkpoint || fails "two disks of three were empty, and no checkpoint was made"
rm -f "$dir/s0/filler"
goes_on || fails "it did not go on"
before=$(status "s['checkpoints_committed']") || unsure "no status"
during kill -TERM $job
ends 60 $job && [ $status = 143 ] || fails "the job did not stop"
[ "$(status "s['checkpoints_committed']")" -gt "$before" ] || fails "the stop lost its work"

# That checkpoint must not need the full disk, nor any one other.
kill -9 "${daemons[2]}"; wait "${daemons[2]}"; rm -r "$dir/s2"
start_daemon 2
launch resume "$dir/job" || fails "it was not resumed"
finish
holds "a checkpoint and a stop went to the other disks"
