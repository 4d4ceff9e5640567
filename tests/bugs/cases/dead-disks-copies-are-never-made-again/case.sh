# Class: lost data
# Promise: docs/promises.md, `Finishes`: "Lost copies are made again".
# Shows: The disk of node 2 of four dies, and no checkpoint is due. The copies that it held must be made again, so that node 3 can be lost next.
#   They never are, and the confirmed checkpoint is lost for good.
# Seen: 3 of 3 at 659e4096.
# Limit: 150
. "$here/../dead-disk-ends-all-checkpoints/disks.sh"
machines standing 4 2
start; checkpoint || unsure "no checkpoint"
kill_disk
is_copied() { [ "$(basename -a "$dir"/s[013]/*/0-1-node* | sort | uniq -d | wc -l)" = 4 ]; }
within 30 is_copied || echo "the first checkpoint does not have two copies"
kill -9 "${daemons[3]}"; rm -r "$dir/s3"
within 60 eval 'has_recovered 1 3 || gone $job'
has_recovered 1 3 && goes_on || fails "the job was lost with the dead disk's neighbour"
checkpoint || fails "no checkpoint commits on the two disks that are left"
finish
holds "the copies had been made again"
