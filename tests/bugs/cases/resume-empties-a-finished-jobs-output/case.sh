# Class: lost data
# Promise: docs/files-and-failures.md: if `resume` is given "The same file, by `>` or `>>`", the whole output ends up "In that file"
# Shows: the launcher is killed after it has recorded the program's exit, while it empties the stores. Its caller sees a failure, and runs
#   `tessellate resume DIR > out`. The shell empties the only copy of the output. `resume` says so and gives 125, but cannot put it back.
# Cause: a finished job keeps each output's length and hash, and not its content.
# Seen: every time. Control: it holds with CONTROL=1, where the caller uses `>>`.
needs strace
here=$here/../launcher-lost-at-the-end-exits-0-without-output build finale
"$dir/finale" expected / >expected-out
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/finale" result "$dir/gate" >out & job=$!
within 20 test -s result && checkpoint || unsure "the job did not start"
# The main thread's first unlinkat is in the stores' removal.
strace -o /dev/null -e trace=unlinkat -e inject=unlinkat:signal=KILL -p $job 2>traced &
within 20 grep -q attached traced || unsure "cannot trace the launcher"
touch "$dir/gate"
ends 20 $job && [ $status = 137 ] && cmp out expected-out || unsure "the launcher was not killed after the program's end"
state=$(status "s['state']")
[ "${CONTROL:-}" ] || : >out
timeout 30 "$ts" resume "$dir/job" >>out; status=$?
[ $status = 0 ] && cmp out expected-out && holds "the output is whole"
bug "the job showed as $state, and resume gave $status with $(stat -c %s out) of $(stat -c %s expected-out) bytes"
