# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, docs/children.md: "The program hears of a command's end only when it would on Linux".
# Happens: The program joins `gzip -dc | head` itself, and a checkpoint lets both finish. It reads while gzip runs, and then takes one pipeful more.
#   Natively it has all 2 MB. Here gzip's SIGPIPE is told at once, and it has 1 MiB, with status 0. The build before these fixes does the same.
# Cause: origin/src/process/ran_ahead.rs:151 withholds no death by a signal, and files/feeds/exits.rs does not count SIGPIPE as one that running ahead
#   brings on. But `head` left only because it was let finish. Only read.
# Fix: Withhold an earlier stage's SIGPIPE for as long as the end of the stage after it.
# Control: No checkpoint.
# Repeats: 1 of 1 runs that could be set up; the control 0 of 2. The shared disk was full for the others.
needs /usr/bin/python3 gzip
seq 900000 | gzip >reads.gz; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, subprocess, sys, time
first = subprocess.Popen(["gzip", "-dc", "reads.gz"], stdout=subprocess.PIPE)
last = subprocess.Popen(["head", "-n", "300000"], stdin=first.stdout, stdout=subprocess.PIPE)
first.stdout.close()
count = len(os.read(last.stdout.fileno(), 1))
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
while first.poll() is None: count += len(os.read(last.stdout.fileno(), 4096))
print(first.returncode, count + len(last.stdout.read(1 << 20)))
END
native=$(/usr/bin/python3 "$dir/tools/p.py" /) || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || within 30 checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 60 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 $native" ] || bug "status $status with $(cat "$dir/out"), and natively $native"
holds "the native answer"
