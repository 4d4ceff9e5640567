# Class: broken-promise
# Promise: `declared-word`: a refusal names the word that excuses it, and with that the same command goes on.
# Shows: Task 1 of an array of two is stopped, and submitted again by itself. A program may divide its work by the array's bounds (`rerun-ignores-the-size-of-its-array`),
#   so it is refused for them. It goes on with the words that the refusal names. The case sets Slurm's variables by hand.
echo 'open F, ">../waiting"; close F; select undef, undef, undef, 0.01 until -e "../go"; print "task $ENV{SLURM_ARRAY_TASK_ID}\n"' >../tool
submit() {
  exec env SLURM_ARRAY_TASK_ID=1 SLURM_ARRAY_TASK_COUNT="$1" SLURM_ARRAY_TASK_MAX="$1" \
    "$ts" run --nodes 2 --job-dir "$dir/job" -- perl ../tool >out
}
submit 2 & job=$!
within 30 test -e ../waiting || unsure "the job did not start"
kill -TERM $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
touch ../go
(submit 1 2>../err); status=$?
words=$(sed -n 's/.* set TESSELLATE_IGNORE=\([^;]*\).*/\1/p' ../err)
[ "$status $words" = "125 $TESSELLATE_IGNORE:SLURM_ARRAY_TASK_COUNT:SLURM_ARRAY_TASK_MAX" ] || bug "status $status: $(tail -n 1 ../err)"
(TESSELLATE_IGNORE=$words submit 1 2>../err); status=$?
[ $status = 0 ] && grep -q 'going on' ../err && [ "$(cat out)" = 'task 1' ] || bug "status $status: $(tail -n 1 ../err)"
holds "the task went on with the words that its refusal named"
