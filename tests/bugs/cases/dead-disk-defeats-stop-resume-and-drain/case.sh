# Class: lost job
# Promise: docs/launching.md: a stop takes a checkpoint, and the job goes on from it; docs/failures.md: `drain` loses no work.
# Shows: With --store, the disk of one of four nodes dies. A stop must lose no work, `resume` must take the same host file, and that node must be drained.
#   The stop saves nothing, `resume` is refused, and `drain` fails.
# Seen: 3 of 3 at 659e4096.
# Limit: 150
. "$here/../dead-disk-ends-all-checkpoints/disks.sh"
machines store 4 2
start; checkpoint || unsure "no checkpoint"
kill_disk; goes_on
reached=$(grep '^step' "$dir/err" | tail -n 1 | cut -d' ' -f2)
kill -TERM $job
ends 30 $job && [ $status = 143 ] || fails "the job did not stop"
grep -q 'is lost' "$dir/err" && fails "the stop says that it lost work"
launch resume "$dir/job" "${where[@]}" || fails "resume was refused"
again=$(grep -m 1 '^step' "$dir/err" | cut -d' ' -f2)
[ "$again" -gt "$reached" ] || fails "it was stopped after step $reached, and went on at $again"
[ "$(status "[it['is_store_left_out'] for it in s['nodes']]")" = "[False, False, True, False]" ] || fails "status does not show the store that is left out"
"$ts" drain "$dir/job" 2 && has_recovered 0 3 || fails "the node was not drained"
finish
holds "no work was lost"
