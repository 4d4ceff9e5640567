# Class: lost-job
# Needs: an ordinary fault
# Promise: finishes: a job survives any one failure.
# Happens: a job makes its output and holds an exclusive flock on it throughout, as HDF5 and netCDF-4 do. The user touches the file, as against a scratch disk's purge. A worker is killed, and the
#   job halts: "both the job and another process have changed it". Nobody else changed a byte.
# Cause: any lock makes a file common (crates/rollback/src/restore/wanted.rs, is_common), and a new time counts as another's write (others.rs:216). Confirmed by the message. By reading, so it is
#   for an older file that the job edits in place without a lock.
# Fix: a file that the job made, and has had exclusively locked since before the cut, is an output.
# Control: the touch.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2. A regression: release 0.2.0 holds in 3 of 3
needs /usr/bin/python3
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 -c 'import fcntl, os, sys, time
out = open("out", "wb", 0)
fcntl.flock(out, fcntl.LOCK_EX)  # As HDF5 does to each file that it writes.
for part in range(2):
    out.seek(0); out.write(b"%d:" % part); out.seek(0, 2); out.write(b"data")
    print("part", part, file=sys.stderr)
    while not os.path.exists(f"../go{part}"): time.sleep(.05)' 2>"$dir/err" & job=$!
within 60 grep -q 'part 0' "$dir/err" && checkpoint || unsure "no checkpoint"
touch ../go0
within 30 grep -q 'part 1' "$dir/err" || unsure "no second part"
[ -n "${CONTROL:-}" ] || touch out
kill -9 "$(worker 2)"
within 40 eval 'gone $job || [ "$(status "s[\"recoveries\"], s[\"state\"]")" = "1 running" ]' || unsure "no recovery"
touch ../go1; ends 40 $job || unsure "the job did not end"
cat "$dir/err"; ls -l
[ "$status $(cat out)" = "0 1:datadata" ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "status 0"
