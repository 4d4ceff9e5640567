# Class: lost-job
# Needs: an ordinary fault
# Limit: 180
# Promise: `drain-join`; docs/failures.md: a job that is down to one sound disk takes no checkpoint until another joins.
# Happens: The disk of one of a job's two nodes dies. A third machine is told to join, so that there are checkpoints again. That fails, since a
#   node joins at a checkpoint, and the job has none until the disk is mended.
# Control: The disk lives.
. "$here/disks.sh"
machines standing 3 0; where[1]=${hosts%,*}
start; checkpoint || unsure "no checkpoint"
[ -n "${CONTROL:-}" ] || kill_disk
"$ts" join "$dir/job" "${hosts##*,}" || fails "the third machine cannot join"
goes_on && checkpoint || fails "no checkpoint commits with the third machine"
kill -9 "${daemons[1]}"
within 60 has_recovered 1 2 && goes_on || fails "the newcomer's disk did not have a whole copy"
finish
holds "the third machine joined, and had a whole copy"
