# Class: lost data
# Promise: docs/files-and-failures.md: if `resume` is given "The same file, by `>` or `>>`", the whole output ends up "In that file"
# Shows: the launcher is killed after it has recorded the program's exit, while it empties the stores. Its caller sees a failure, and runs
#   `tessellate resume DIR > out`. The shell empties the only copy of the output. `resume` said so and gave 125, but could not put it back.
# Seen: every time. Control: it holds with CONTROL=1, where the caller uses `>>`.
needs strace
here=$here/../launcher-lost-at-the-end-exits-0-without-output build finale
# It may have other content before the program's.
start_output() { head -c "${BEFORE:-0}" /dev/zero | tr '\0' x; }
{ start_output; "$dir/finale" expected /; } >expected-out
{ start_output; exec "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/finale" result "$dir/gate"; } >out & job=$!
within 20 test -s result && checkpoint || unsure "the job did not start"
# That thread's first unlinkat is in the stores' removal.
call=${CALL:-unlinkat}
strace -o /dev/null -e trace=$call -e inject=$call:signal=KILL -p $(driver $job) 2>traced &
within 20 grep -q attached traced || unsure "cannot trace the launcher"
touch "$dir/gate"
ends 20 $job && [ $status = 137 ] && cmp out expected-out || unsure "the launcher was not killed after the program's end"
state=$(status "s['state']")
[ "${CONTROL:-}" ] || : >out
timeout 30 "$ts" resume "$dir/job" >>out; status=$?
[ $status = 0 ] && cmp out expected-out ||
  bug "the job showed as $state, and resume gave $status with $(stat -c %s out) of $(stat -c %s expected-out) bytes"
[ $state = finished ] || bug "the finished job showed as $state"
holds "the output is whole"
