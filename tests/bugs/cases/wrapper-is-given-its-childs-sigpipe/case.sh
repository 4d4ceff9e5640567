# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: a command has the status that it has on Linux.
# Happens: REGRESSION. A Perl wrapper prints a header, works, has `cat` print the rest, and exits with 0. The program reads the header. A checkpoint
#   falls due before `cat` starts, and the pipe is closed unread. On Linux only `cat` dies, and the wrapper gives 0. So it was here. Now it "dies" of SIGPIPE.
# Cause: origin/src/files/feeds/sigpipe.rs:34 judges by who holds the pipe when the feed begins. Only a shell is thought to start writers later. Only read.
# Fix: Forget the noted ending if the command forks, execs or changes SIGPIPE's action after that. awk's `system` shows the same.
# Control: No checkpoint.
# Repeats: 3 of 3 runs; the control 0 of 3. The build before these fixes holds.
needs /usr/bin/python3 perl
seq 300000 >reads; gzip -k reads; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, subprocess, sys, time
p = subprocess.Popen(["perl", "-e", "$| = 1; print qq(header\\n); sleep 3; system q(cat reads); exit 0"], stdout=subprocess.PIPE)
os.read(p.stdout.fileno(), 1)
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
p.stdout.close(); print(p.wait())
END
native=$(/usr/bin/python3 "$dir/tools/p.py" /) || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || within 30 checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 60 $job || unsure "it did not end"
[ $status != 125 ] || holds "it halts: $(tail -n 1 "$dir/err")"
[ "$status $(cat "$dir/out")" = "0 $native" ] || bug "status $status with $(cat "$dir/out"), and natively $native"
holds "the native answer"
