# Class: broken-promise
# Needs: plain use
# Promise: `held-to`: the variables of the login or scheduler do not count.
# Happens: task 1 of an array of two is stopped, and submitted again by itself. Its program never looks at the array's bounds, and is refused for them. The case sets Slurm's variables by hand.
# Cause: the bounds count, since a program may divide its work by them (`rerun-ignores-the-size-of-its-array`).
# Control: the script unsets the bounds.
echo 'open F, ">../waiting"; close F; select undef, undef, undef, 0.01 until -e "../go"; print "task $ENV{SLURM_ARRAY_TASK_ID}\n"' >../tool
submit() {
  exec env SLURM_ARRAY_TASK_ID=1 SLURM_ARRAY_TASK_COUNT="$1" SLURM_ARRAY_TASK_MAX="$1" env ${CONTROL:+-u SLURM_ARRAY_TASK_COUNT -u SLURM_ARRAY_TASK_MAX} \
    "$ts" run --nodes 2 --job-dir "$dir/job" -- perl ../tool >out
}
submit 2 & job=$!
within 30 test -e ../waiting || unsure "the job did not start"
kill -TERM $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
touch ../go
(submit 1 2>../err); status=$?
[ $status = 0 ] && [ "$(cat out)" = 'task 1' ] || bug "status $status: $(tail -n 1 ../err)"
holds "the task went on"
