# Class: broken promise
# Promise: docs/files-and-failures.md, of file locks: "Taken again, or the job halts."
# Shows: a job that was started under flock(1) is stopped, and another process takes that lock. `resume` went on beside it, without the lock.
#   Nor did it take the lock when that was free.
needs flock
here=$here/../lost-first-node-leaves-slurm-job-idle build count
flock job.lock "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/count" "$dir/end" >out & job=$!
within 30 test -e waiting && checkpoint || unsure "the job did not start"
stop() { kill -TERM "$(status "s['launcher_pid']")"; ends 30 $job && [ $status = 143 ] || unsure "it did not stop"; }
stop

"$ts" resume "$dir/job" >>out & job=$!
within 30 checkpoint || unsure "it did not go on"
epoch=$(status "s['epoch']") && kill -KILL "$(worker 1)" || unsure "no worker was lost"
within 30 eval '[ "$(status "s[\"epoch\"]")" != $epoch ] && checkpoint' || bug "it did not recover"
! flock --nonblock job.lock true || bug "the job went on without its lock, which was free"
stop

exec 9<job.lock; flock 9; touch "$dir/end"
! "$ts" resume "$dir/job" >>out 9<&- || bug "the job went on while another process had its lock"
"$ts" resume "$dir/job" >>out && [ "$(wc -l <out)" = 10 ] || bug "it did not go on, though it was given the lock under another number"
holds "the job ran only with its lock"
