# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`. compatibility: "The job itself sees the new group, and its signals reach that"
# Happens: the program opens `popen("sort >results")`, then calls `setpgid(0, 0)` and forks a worker, which it ends by `kill(0, SIGTERM)`. On Linux
#   `sort` is still in the old group, and writes the results. Here it is killed too: the results are empty, and the status is 0.
# Cause: `commands_in_own_group` (origin/src/process/outside.rs:332) takes those in the launcher's real group as well as those in the job's own,
#   whichever group is meant (tasks/src/send.rs:114). `programs_group_of` beside it knows that an earlier command stays behind. Read, and it fits the control.
# Fix: pass the group, and ask `programs_group_of` of each command. The other way round, a signal for the old group reaches the program that has left it.
# Control: the program signals the worker by its pid.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
whom=group; [ -z "${CONTROL:-}" ] || whom=pid
timeout --foreground 20 "$dir/job" $whom && [ "$(xargs <results)" = "a b" ] || unsure "it fails on Linux"
rm started results
timeout --foreground 60 "$ts" run --nodes 2 -- "$dir/job" $whom || unsure "status $?"
[ "$(xargs <results 2>/dev/null)" = "a b" ] || bug "the filter was killed, and the results are empty, with status 0"
holds "the filter was spared"
