# Class: broken promise
# Promise: docs/files-and-failures.md: if `resume` is given "Another file, which is empty", the whole output ends up "In the new file"
# Shows: the launcher is killed after it has recorded the program's exit. `resume DIR >other` says that the job has finished, and gives 0.
#   The output is whole in the first file, and `other` is empty.
# Cause: for a finished job, `resume` only checks the files that it left (crates/launcher/src/resume.rs).
# Tried: not tried. To fill any empty file, or to halt, would spoil `resume DIR >log` as the way to ask for a finished job's status.
needs strace
here=$here/../launcher-lost-at-the-end-exits-0-without-output build finale
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/finale" result "$dir/gate" >out & job=$!
within 20 test -s result && checkpoint || unsure "the job did not start"
strace -o /dev/null -e trace=unlinkat -e inject=unlinkat:signal=KILL -p $(driver $job) 2>traced &
within 20 grep -q attached traced || unsure "cannot trace the launcher"
touch "$dir/gate"
ends 20 $job && [ $status = 137 ] || unsure "the launcher was not killed after the program's end"
timeout 30 "$ts" resume "$dir/job" >other || holds "resume halted"
[ "$(stat -c %s other)" = 200000 ] || bug "resume gave 0, with $(stat -c %s other) of 200000 bytes in the new file"
holds "the output is in the new file"
