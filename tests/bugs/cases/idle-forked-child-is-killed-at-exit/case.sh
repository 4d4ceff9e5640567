# Class: lost data
# Promise: as on Linux, where a child outlives its parent
# Shows: a forked child sleeps through the 5 s after the program's end, and would then have written a file. It is killed with a warning, and the status is 0.
# Cause: crates/origin/src/process/orphans.rs cannot tell it from a watchdog that will never end, and a forked child cannot outlive the job.
# Tried: no rule for waiting can hold both this and spinning-orphan-keeps-job-from-ending, and a halt would fail every job with a watchdog. The launcher would
#   have to give its status and live on, behind a front process that has the program's pid. That was not built.
# Limit: 60
build job
timeout 40 "$ts" run -n 2 -- "$dir/job"; status=$?
[ $status = 125 ] && holds "it halted"
within 15 test -e result && holds "the child finished"
bug "status $status, and no result"
