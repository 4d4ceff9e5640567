# Class: broken promise
# Promise: docs/launching.md: a stop that cannot take its checkpoint says how much work is lost.
# Shows: One of two disks dies, so no checkpoint can have two copies. A stop ends with the same words as one that saved everything.
# Seen: 3 of 3 at 659e4096.
# Limit: 120
. "$here/../dead-disk-ends-all-checkpoints/disks.sh"
machines standing 2 1
start; checkpoint || unsure "no checkpoint"
kill_disk
checkpoint && fails "a checkpoint was confirmed with one copy"
kill -TERM $job
ends 30 $job && [ $status = 143 ] || fails "the job did not stop"
within 5 grep -Eq 'the work since checkpoint 1 is lost: about [0-9]+ s' "$dir/err" || fails "the stop does not say that it lost work"
launch resume "$dir/job" || fails "the job does not go on from the copy that is left"
finish
holds "it said so, and went on from the checkpoint before"
