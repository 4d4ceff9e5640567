# Class: broken promise
# Promise: docs/promises.md, `RunsAgainSoon`
# Shows: a store is left out, its node is drained, and a checkpoint commits with all that are left. The launcher is killed. `resume` should go on at once, and waited for 10 s.
# Limit: 150
. "$here/../dead-disk-ends-all-checkpoints/disks.sh"
machines standing 4 2
start; checkpoint || unsure "no checkpoint"
kill_disk
checkpoint && "$ts" drain "$dir/job" 2 && checkpoint || unsure "the job did not do without that disk"
kill -9 $job; wait $job; began=$SECONDS
launch resume "$dir/job" || fails "resume was refused"
[ $((SECONDS - began)) -lt 10 ] || fails "it went on after $((SECONDS - began)) s"
finish
holds "it went on in time"
