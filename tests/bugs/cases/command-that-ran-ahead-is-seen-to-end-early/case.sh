# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `child-input`: a command that is let finish early changes no answer.
# Happens: The program reads a byte of `gzip -dc`, and a checkpoint lets that finish. It then asks whether gzip still runs, kills it and
#   waits. Linux gives "still running" and SIGTERM, since gzip is blocked on the pipe. Here both give 0. A loop
#   `while p.poll() is None: p.stdout.readline()` likewise ends megabytes early, where Linux loses one pipe's worth at most.
# Cause: origin/src/process/ran_ahead.rs:38 changes a status only if the feed is abandoned. While it is `Lead::Of`, `wait` shows the early exit. Only read.
# Fix: While its feed is ahead, a child still runs for `wait`, and a deadly signal gives its ending.
# Control: No checkpoint.
# Repeats: 3 of 3 runs; the control 0 of 3. The build before these fixes is wrong too.
needs /usr/bin/python3 gzip
seq 300000 >reads; gzip -k reads; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, subprocess, sys, time
p = subprocess.Popen(["gzip", "-dc", "reads.gz"], stdout=subprocess.PIPE)
os.read(p.stdout.fileno(), 1)
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
early = p.poll(); p.terminate(); print(early, p.wait())
END
native=$(/usr/bin/python3 "$dir/tools/p.py" /) || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || within 30 checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 60 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 $native" ] || bug "status $status with $(cat "$dir/out"), and natively $native"
[ -z "${CONTROL:-}" ] || holds "the native answer"

# The loop, for a program and a script, after a resume. Each SIGCHLD must come, and not before.
cat >"$dir/tools/loop.py" <<'END'
import os, signal, subprocess, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
both = [subprocess.Popen(it, stdout=subprocess.PIPE, bufsize=0) for it in (["gzip", "-dc", "reads.gz"], ["sh", "-c", "cat reads || exit 3"])]
for p in both: p.stdout.read(1)
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
for p in both:
    early = signal.sigpending()
    while p.poll() is None: p.stdout.read(4096)
    signal.sigwait([signal.SIGCHLD])
    print(len(early), len(p.stdout.read()) <= 65536, p.returncode)
END
"$ts" run -n 2 --job-dir "$dir/loop" -- /usr/bin/python3 "$dir/tools/loop.py" "$dir/again" >"$dir/out" 2>"$dir/said" & job=$!
within 60 grep -q waiting "$dir/said" || unsure "it did not start"
within 30 "$ts" checkpoint "$dir/loop" || unsure "no checkpoint"
kill $job; ends 60 $job && [ $status = 143 ] || unsure "it did not stop"
touch "$dir/again"
"$ts" resume "$dir/loop" >>"$dir/out" 2>>"$dir/said" & job=$!
ends 60 $job || bug "it does not end"
[ "$status $(xargs <"$dir/out")" = "0 0 True 0 0 True 0" ] || bug "status $status with $(xargs <"$dir/out"): $(tail -n 1 "$dir/said")"
holds "the native answer"
