# Class: lost-job
# Promise: docs/promises.md: an adopted program gives its native answer
# Shows: a job has only the last core, and so is searched for `rdpid`. An adopted program halts at its end, since its kernel's vDSO has one.
# Control: none is needed: the program generates no code.
build job
last=$(taskset -cp $$ | grep -o '[0-9]*$')
"$dir/job" >out & program=$!
within 30 test -e ready || unsure "it did not start"
taskset -c "$last" "$ts" adopt $program --nodes 2 --job-dir "$dir/job.d" & job=$!
within 60 eval 'gone $job || "$ts" checkpoint "$dir/job.d"' || unsure "it was not adopted"
touch go; ends 60 $job || unsure "it did not end"
[ "$status:$(cat out)" = 0:over ] && holds "it finished"
bug "status $status"
