# Class: hang
# Promise: as on Linux, any process of the user's can signal a process by the pid that `fork` gave
# Shows: a job with a forked child is stopped and resumed. No process has the child's pid then, so only the job and its traced commands can signal it.
# Cause: a new launcher cannot have the old pid for the child's placeholder (crates/origin/src/process/placeholder).
# Tried: a traced command's `kill` is taken and delivered. For others no fix is possible: to choose a pid takes privilege, and on another machine it may be taken.
# Limit: 90
build job
"$ts" run -n 2 --job-dir "$dir/job.d" -- "$dir/job" "$dir/go" & job=$!
within 20 test -s child || unsure "it did not start"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "it did not stop"
"$ts" resume "$dir/job.d" & job=$!
touch "$dir/go"; within 30 test -e resumed || unsure "it did not go on"
# The old placeholder may linger as a zombie, or a stranger may have its pid.
ps -o pid,ppid,stat,comm -p "$(cat child)"
[ "$(ps -o ppid= -p "$(cat child)")" -eq $job ] 2>/dev/null && holds "the child was found"
bug "the child has no process with its pid"
