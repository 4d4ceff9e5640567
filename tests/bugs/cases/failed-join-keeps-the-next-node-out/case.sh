# Class: lost-job
# Promise: `drain-join`: a node can join a job that is down to one machine.
# Happens: a job is drained to one node. A newcomer takes a copy of its checkpoint, but has no room for the next, so the join fails. Then no other node can join, and no checkpoint is made again.
# Cause: with that second copy the drained node was dismissed, and after any dismissal no store was borrowed.
# Limit: 240
. "$here/../dead-disk-ends-all-checkpoints/disks.sh"
mkdir "$dir/s2"; mount -t tmpfs -o size=22M,mode=700 tmpfs "$dir/s2" || unsure "cannot mount a file system"
start_daemons 4
where=(--hosts "127.0.0.1:${ports[0]},127.0.0.1:${ports[1]}" --key "$dir/key")
start 16
"$ts" drain "$dir/job" 1 && goes_on || unsure "the node was not drained"
# Twice round its 512 pages, so that the next checkpoint is as large.
enough=$(($(steps) + 1024))
within 120 eval '[ "$(steps)" -gt $enough ]' || unsure "the program is too slow"
! "$ts" join "$dir/job" "127.0.0.1:${ports[2]}" || unsure "the small disk took two checkpoints"
"$ts" join "$dir/job" "127.0.0.1:${ports[3]}" || fails "the next node cannot join"
kill -9 "${daemons[0]}"; wait "${daemons[0]}"; rm -r "$dir/s0"
within 60 has_recovered 1 1 && goes_on || fails "the newcomer had no copy"
finish
holds "the next node joined, and took a copy"
