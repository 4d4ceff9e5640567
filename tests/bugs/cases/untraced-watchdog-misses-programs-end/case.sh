# Class: lost job
# Promise: as on Linux, where a child can tell that its parent has ended
# Shows: in a job without a directory, `tail --pid` waits for the program's end. It never sees it, and after 35 s the status is 125.
# Cause: the program has the launcher's pid, and the launcher must stay to wait for the children. Only a tracer can change what the kernel tells them.
# Tried: traced commands are told (tests/bugs/cases/watchdog-misses-programs-end/fix.md). To begin tracing the sleeping ones at the program's end was written, and this case
#   then held. It was undone: a thread that woke just as it was seized had its `write` cut short, and the status was 0 (journal/reviews/children.md).
# Limit: 60
needs tail
"$ts" run -n 1 -- bash -c 'tail -s .1 -f --pid=$$ /dev/null & sleep .5' 2>"$dir/err" & job=$!
settled() { gone $job || grep -q 'but its children have not' "$dir/err"; }
within 40 settled || unsure "it did not end"
gone $job || { kill $job; wait $job; bug "the watchdog goes on waiting"; }
wait $job && holds "it saw the end"
unsure "it failed: $(cat "$dir/err")"
