# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `child-input`: a command that is let finish early costs the program nothing.
# Happens: REGRESSION. Two commands share one pipe. `gzip -dc` fills it, and the other writes nothing and ends. The program waits for that one with a time limit, and
#   then reads. Natively and at 10ef0cda it hears of the end at once. Now, after a checkpoint, it is told that the command still runs, and its wait times out.
#   No SIGCHLD comes either. So it is for `sh -c 'gzip -dc f & work'`. If the pipe is closed unread, the wait for the silent command halts the job.
# Cause: origin/src/process/ran_ahead.rs `end_command` withholds the end of every holder of a feed that is ahead, whether or not it has written to it. Only read.
# Fix: The tracer sees each write. Note in `ran_ahead` only a command that has waited in one to that pipe, or made one while it was ahead.
# Control: No checkpoint.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda holds.
needs /usr/bin/python3 gzip
seq 300000 | gzip >reads.gz; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, select, subprocess, sys, time
r, w = os.pipe()
p = subprocess.Popen(["gzip", "-dc", "reads.gz"], stdout=w)
q = subprocess.Popen(["sh", "-c", f"until [ -e {sys.argv[1]} ]; do sleep .1; done"], stdout=w)
os.close(w); select.select([r], [], [])
os.write(2, b"waiting %d\n" % p.pid)
while not os.path.exists(sys.argv[1]): time.sleep(.02)
try: print(q.wait(15), end=" ")
except subprocess.TimeoutExpired: print("timed-out", end=" ")
print(len(open(r, "rb").read()), p.wait())
END
native=$(timeout 30 /usr/bin/python3 "$dir/tools/p.py" /) || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
if [ -z "${CONTROL:-}" ]; then
  writer=$(awk '/^waiting/ { print $2 }' "$dir/err")
  within 40 eval 'timeout 3 "$ts" checkpoint "$dir/job"; gone $writer' || unsure "gzip was not let finish"
fi
touch "$dir/go"; ends 50 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 $native" ] || bug "status $status with $(cat "$dir/out"), and natively $native"
holds "the native answer"
