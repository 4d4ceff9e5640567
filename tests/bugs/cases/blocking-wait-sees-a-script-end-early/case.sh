# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `child-input`: a command that is let finish early changes no answer.
# Happens: A checkpoint lets a script finish. A thread's blocking `wait` then returns with megabytes unread. On Linux it blocks until they are read.
# Cause: A script may have left its writer in the background. If its end were withheld from such a `wait`, the job might hang.
# Control: No checkpoint.
needs /usr/bin/python3 gzip
seq 300000 >reads; gzip -k reads; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, subprocess, sys, threading, time
p = subprocess.Popen(["sh", "-c", "gzip -dc reads.gz || exit 3"], stdout=subprocess.PIPE)
os.read(p.stdout.fileno(), 1)
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
waiter = threading.Thread(target=p.wait); waiter.start(); waiter.join(10)
print(p.returncode); p.stdout.read()
END
native=$(/usr/bin/python3 "$dir/tools/p.py" /) || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || within 30 checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 60 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 $native" ] || bug "status $status with $(cat "$dir/out"), and natively $native"
holds "the native answer"
