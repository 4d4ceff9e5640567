# Class: lost data
# Promise: as on Linux, where a child outlives its parent
# Shows: a forked child sleeps through the 5 s after the program's end, and would then have written a file. It is killed with a warning, and the status is 0.
#   So is a started program that is idle for 20 s, and shows none of the signs of unfinished work that docs/children.md lists.
# Cause: crates/origin/src/process/patience.rs cannot tell it from a watchdog that will never end, and no child may outlive the job.
# Tried: no fix is possible. Up to any limit on the wait, this child and a watchdog do the same: nothing. So one rule must serve both, and each breaks a promise.
#   With no limit the watchdog's job never ends. With status 125 it can never succeed. To let them run on was built, and undone: see
#   journal/bug-started-program-outlives-the-job.md. A longer limit would pass this case, and fail the next.
# Limit: 60
build job
timeout 40 "$ts" run -n 2 -- "$dir/job"; status=$?
[ $status = 125 ] && holds "it halted"
within 15 test -e result && holds "the child finished"
bug "status $status, and no result"
