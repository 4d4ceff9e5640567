# Class: lost-job
# Promise: `full-disk`, `returns`: what one disk has no room for goes to others, and a node that is back is used.
# Happens: the disk of one node of three is full, and another node is lost. It comes back with an empty disk, but can never join, and no checkpoint is ever made again.
# Cause: a node joins at a checkpoint, and the two that are left have no room for one.
# Limit: 240
. "$here/../dead-disk-ends-all-checkpoints/disks.sh"
mkdir "$dir/s0"; mount -t tmpfs -o size=128M,mode=700 tmpfs "$dir/s0" || unsure "cannot mount a file system"
start_daemons 3
where=(--hosts "$hosts" --key "$dir/key")
start 16
checkpoint || unsure "no first checkpoint"
# Whatever a sweep frees is taken again.
while :; do cat /dev/zero >>"$dir/s0/filler" 2>/dev/null; sleep .2; done &
is_full() { [ "$(df --output=avail "$dir/s0" | tail -n 1)" -eq 0 ]; }
within 30 is_full || unsure "the disk did not fill"
kill -9 "${daemons[1]}"; wait "${daemons[1]}"; rm -r "$dir/s1"
within 60 has_recovered 1 2 && goes_on || fails "it did not get over the loss"
! checkpoint || unsure "the full disk took a checkpoint"
start_daemon 1
has_joined() { has_recovered 1 3 || "$ts" join "$dir/job" "127.0.0.1:${ports[1]}"; }
within 30 has_joined || fails "the node cannot join"
checkpoint || fails "no checkpoint was made with it"
kill -9 "${daemons[2]}"; wait "${daemons[2]}"; rm -r "$dir/s2"
within 60 has_recovered 2 2 && goes_on || fails "that checkpoint did not outlast another node"
finish
holds "the node joined, and took a copy"
