# Class: lost-job
# Needs: an ordinary fault
# Promise: finishes: a job survives any one failure.
# Happens: after a checkpoint, a job makes cache.lock, locks it and closes it. Another process does the same, as `flock 9 9>cache.lock` or Python's filelock would. The file never has a byte.
#   A worker is killed, and the job halts: "both the job and another process have changed it".
# Cause: O_TRUNC gives the empty file a new time, and a new file counts as mixed whatever it holds (crates/rollback/src/restore/others.rs:211-216). Confirmed by the message.
# Fix: an empty file has nothing mixed in it. Its name should stay, since another may hold the lock.
# Control: the other process.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2. A regression: release 0.2.0 holds in 3 of 3
needs /usr/bin/python3 flock
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 -c 'import fcntl, os, sys, time
def wait(part):
    print("part", part, file=sys.stderr)
    while not os.path.exists(f"../go{part}"): time.sleep(.05)
wait(0)
with open("cache.lock", "w") as lock: fcntl.flock(lock, fcntl.LOCK_EX)
wait(1)
open("out", "w").write("done")' 2>"$dir/err" & job=$!
within 60 grep -q 'part 0' "$dir/err" && checkpoint || unsure "no checkpoint"
touch ../go0
within 30 grep -q 'part 1' "$dir/err" || unsure "no second part"
[ -n "${CONTROL:-}" ] || flock 9 9>cache.lock
kill -9 "$(worker 2)"
within 40 eval 'gone $job || [ "$(status "s[\"recoveries\"], s[\"state\"]")" = "1 running" ]' || unsure "no recovery"
touch ../go1; ends 40 $job || unsure "the job did not end"
cat "$dir/err"; ls -l
[ "$status $(cat out)" = "0 done" ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "status 0"
