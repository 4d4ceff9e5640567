# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: A program runs a script, which reads a file that neither command names. The job is stopped, the file is corrected, and the same command gives the old answer.
# Control: it holds with CONTROL=1, where the child's command names the file by a variable.
# Limit: 60
build ask
echo mistaken >reads; echo 'cat reads' >script
export READS=reads CHILD="sh script${CONTROL:+ \$READS}"
command=("$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/ask" "$dir/gate")
"${command[@]}" >out 2>"$dir/err" & job=$!
within 20 grep -q loaded "$dir/err" && checkpoint || unsure "the job did not start"
kill -TERM $job; ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
echo corrected >reads; touch "$dir/gate"
"${command[@]}" >out && [ "$(cat out)" != corrected ] && bug "status 0, with '$(cat out)'"
holds "the old answer was not given"
