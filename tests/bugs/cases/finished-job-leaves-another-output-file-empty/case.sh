# Class: wrong answer
# Promise: docs/files-and-failures.md: if `resume` is given "Another file, which is empty", and "the job has already finished, `resume` halts and names the old file"
# Shows: the launcher is killed after it has recorded the program's exit. `resume DIR >other` said that the job had finished, and gave 0.
#   The output was whole in the first file, and `other` was empty.
# Control: `resume` gives 0 with the job's own file, and with a pipe.
needs strace
here=$here/../launcher-lost-at-the-end-exits-0-without-output build finale
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/finale" result "$dir/gate" >out & job=$!
within 20 test -s result && checkpoint || unsure "the job did not start"
strace -o /dev/null -e trace=unlinkat -e inject=unlinkat:signal=KILL -p $(driver $job) 2>traced &
within 20 grep -q attached traced || unsure "cannot trace the launcher"
touch "$dir/gate"
ends 20 $job && [ $status = 137 ] || unsure "the launcher was not killed after the program's end"
timeout 30 "$ts" resume "$dir/job" >other 2>"$dir/said"; status=$?
cat "$dir/said"
[ $status = 125 ] || bug "resume gave $status, with $(stat -c %s other) of 200000 bytes in the new file"
grep -qF "$PWD/out" "$dir/said" || bug "the real file was not named"
timeout 30 "$ts" resume "$dir/job" >out && [ "$(stat -c %s out)" = 200000 ] || bug "the refusal cost the job its output"
timeout 30 "$ts" resume "$dir/job" || bug "resume halted with a pipe"
holds "resume halted, and named the real file"
