# Class: lost-job
# Needs: a rare fault or timing
# Promise: `as-linux`: two living processes never have one pid.
# Happens: After a resume, a command's task gets the pid by which the job knows a forked child. A signal for that pid halts the job.
# Control: The task gets another pid.
# Found by: a model that checked the changed tests, and wrote none of them
if [ $$ != 1 ]; then
  needs_root; needs unshare
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
build parent
# The command starts a task, and ends the program's helper. The counter of pids is this namespace's own.
cat >../command <<'END'
[ -n "${CONTROL:-}" ] || echo $((HELPER - 1)) >/proc/sys/kernel/ns_last_pid
sleep 3 & sleep .3; kill $HELPER; wait $!; echo "task $?"
END
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/parent" "$dir/gate" "sh $dir/command" >>out 2>../err & job=$!
within 20 grep -q helper ../err || unsure "the job did not start"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
"$ts" resume "$dir/job" >>out 2>../again & job=$!
touch "$dir/gate"
wait $job; status=$?; cat ../again
[ $status = 125 ] && [ ! -s out ] && grep -q 'have that pid' ../again && bug "the job halted, since two processes have one pid"
[ $status = 0 ] || unsure "the job did not finish"
[ "$(xargs <out)" = "task 0 helper 15" ] || bug "status 0 with '$(xargs <out)', and natively 'task 0 helper 15'"
holds "the signal went to the helper"
