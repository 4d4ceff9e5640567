# Class: lost job
# Promise: docs/promises.md, `Finishes`; docs/failures.md: a store whose disk is stuck is left out, and is used again once it is mended.
# Shows: The disk of one of four nodes sticks while a checkpoint is written to it. That checkpoint must commit on the others. No checkpoint ever does.
#   Once the disk moves again, its store must come back and hold the only copy of something that the job can go on from.
# Seen: 3 of 3 at 659e4096.
# With SYNCING=1, the disk is sure to stick before it has confirmed the launcher's own segment.
# Limit: 180
. "$here/../dead-disk-ends-all-checkpoints/disks.sh"
needs strace
machines standing 4 2
start
# The node's part is begun, and then waits for a tracer before any of it is written.
strace -f -o "$dir/trace" -e trace=fcntl -e inject=fcntl:delay_enter=100s -p "$(worker 2)" 2>"$dir/strace" & tracer=$!
within 5 grep -q attached "$dir/strace" || unsure "cannot trace the worker"
if [ -n "${SYNCING:-}" ]; then
  strace -f -o "$dir/syncs" -e trace=fdatasync -e inject=fdatasync:delay_enter=100s -p "${daemons[2]}" 2>"$dir/strace2" & syncer=$!
  within 5 grep -q attached "$dir/strace2" || unsure "cannot trace the daemon"
fi
checkpoint & order=$!
has_draft() { grep -q F_SETFL "$dir/trace" && [ -n "$(find "$disk/drafts" -type f)" ]; }
within 5 has_draft; has_begun=$?
[ -z "${SYNCING:-}" ] || within 5 grep -q fdatasync "$dir/syncs" || has_begun=1
fsfreeze -f "$disk"; kill -9 $tracer ${syncer:+"$syncer"}
[ $has_begun = 0 ] || unsure "the checkpoint did not begin"
ends 60 $order && [ $status = 0 ] || fails "no checkpoint commits with one stuck disk of four"
has_recovered 0 4 || fails "the job went back"

fsfreeze -u "$disk"
within 60 eval 'checkpoint; grep -q "in use again" "$dir/err"' || fails "the mended store is not taken back"
checkpoint || fails "no checkpoint commits with the mended store"
kill -9 "${daemons[3]}"; rm -r "$dir/s3"
within 40 has_recovered 1 3 && goes_on || fails "the job was lost with the mended disk's neighbour"
finish
holds "it was left out, and taken back"
