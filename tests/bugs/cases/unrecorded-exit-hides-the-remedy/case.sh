# Class: broken promise
# Promise: CONTRIBUTING.md: "An error is one line that says what to do."
# Shows: The record cannot be written as the program ends. The same command is then refused for good, and does not say what would help.
# Limit: 90
build waiter
job() { "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/waiter"; }
# Atomically, since the launcher is writing there.
exchange() { python3 -c 'import ctypes; exit(ctypes.CDLL(None).syscall(316, -100, b"job/record", -100, b"obstacle", 2))' || unsure "cannot move the record"; }
cd "$dir"; touch obstacle
job &
within 30 test -e waiting || unsure "the job did not start"
exchange; touch go
ends 40 $! && [ $status = 0 ] || unsure "the job did not finish"
exchange
job 2>err && holds "it ran afresh"
grep -q 'tessellate remove' err || bug "no remedy: $(tail -n 1 err)"
"$ts" remove job && job || bug "the remedy does not help"
holds "it named the remedy"
