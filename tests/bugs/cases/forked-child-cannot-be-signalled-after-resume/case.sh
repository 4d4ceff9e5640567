# Class: hang
# Promise: as on Linux, a command can signal a process by the pid that `fork` gave
# Shows: a job with a forked child is stopped and resumed. A command that the program then starts cannot signal that child.
# Limit: 90
build job
"$ts" run -n 2 --job-dir "$dir/job.d" -- "$dir/job" & job=$!
within 20 test -e ready || unsure "it did not start"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "it did not stop"
timeout 40 "$ts" resume "$dir/job.d"; status=$?
[ $status = 0 ] && holds "the child got the signal"
[ $status = 3 ] && bug "the command did not find the child"
[ $status = 4 ] && bug "the child did not die of the command's signal"
unsure "status $status"
