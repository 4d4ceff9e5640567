# Class: lost job
# Promise: docs/promises.md, `Finishes`; docs/failures.md: a disk that sticks is noticed within about 20 s.
# Shows: The disk of one of three nodes sticks before the first checkpoint. It must be left out unasked, so that another node can be lost next.
#   It never is, and that loss halts the job.
# Seen: 1 of 1 at 659e4096.
# Limit: 180
. "$here/../dead-disk-ends-all-checkpoints/disks.sh"
machines standing 3 2
start
fsfreeze -f "$disk"
within 60 grep -q 'left out' "$dir/err" || fails "the stuck disk is not noticed"
within 40 eval '[ "$(status "s[\"checkpoints_committed\"]")" = 1 ]' || fails "no checkpoint follows"
[ "$(status "[n['is_store_left_out'] for n in s['nodes']]")" = "[False, False, True]" ] || fails "the wrong stores are left out"
kill -9 "${daemons[1]}"; rm -r "$dir/s1"
within 60 eval 'has_recovered 1 2 || gone $job'
has_recovered 1 2 && goes_on || fails "the job was lost with a second node"
fsfreeze -u "$disk"
finish
holds "it was left out, and the job got over the next loss"
