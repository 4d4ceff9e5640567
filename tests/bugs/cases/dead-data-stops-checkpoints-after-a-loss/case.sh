# Class: broken-promise
# Needs: an ordinary fault
# Limit: 240
# Promise: disk-bounded: "All disks together need four times the heap"; keeps-saving
# Happens: four disks have 6.1 times the heap. A third of its pages change, so a third of the next checkpoint is dead. A node is lost, and the other
#   three disks have 4.6 times the heap. The program then changes every page. From there on every checkpoint fails with "its disk is full".
# Cause: launcher/src/commit/cleaning.rs leaves half of the disks free, but half of those that the job has at that cut. `mend` copies the dead data to
#   the three with the rest, and only a checkpoint that fits can clear it away. Read, and the stores' sizes fit.
# Fix: leave that room on the disks that would be left after a loss, and clean at once after a larger one or a drain. Or let the stores drop dead blocks.
# Control: no checkpoint is taken of the first change, so nothing is dead.
# Repeats: 3 of 3 runs; the control 0 of 1. The last release has it too.
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build phases
for n in 0 1 2 3; do mkdir "$dir/s$n" && mount -t tmpfs -o size=245M,mode=700 disk "$dir/s$n" || unsure "cannot mount a disk"; done
start_daemons 4
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --memory-per-node 120M --checkpoint-every 1h --placement spread --log "$dir/events" \
  -- "$dir/phases" 2> >(tee "$dir/err" >&2) &
job=$!
reach() { within 60 grep -qx "phase $1" "$dir/err" || unsure "the program did not reach phase $1"; }
reach 0; checkpoint || unsure "the stores are too small from the start"
printf x >>go; reach 1
[ -n "$CONTROL" ] || checkpoint || unsure "the stores are too small for the first change"
kill -9 "${daemons[3]}" "$(worker 3)"
within 60 grep -q "epoch 1 began" "$dir/events" || unsure "the job did not recover"
sleep 3; printf x >>go; reach 2
du -sm "$dir"/s[012]
for try in 1 2 3 4; do checkpoint && break; [ $try != 4 ] || bug "no checkpoint fits, though the three disks have 4.6 times the heap"; done
touch end; ends 60 $job && [ $status = 0 ] || bug "the job gave status $status"
holds "the job takes checkpoints"
