# Class: lost-job
# Needs: plain use
# Promise: `as-linux`, `child-input`: a program gives its native answer, and a command that is let finish early costs it nothing.
# Happens: REGRESSION. The program peeks at `zgrep`, works past a checkpoint, closes the pipe and ignores the status. It finished before. Now the job
#   halts, with no failure. So it does for `zcat f | awk '{print $(NF)}'`, `<f gzip -dc`, `cat f; true`, `xargs cat` and `find -exec cat`.
# Cause: origin/src/process/ran_ahead.rs:54 halts at the `wait` for any command whose ending sigpipe.rs cannot tell. The journal admits that cost. Only read.
# Fix: Give no feed to a command whose ending is unknown, unless a stop needs one. Or know more shapes: a list with `;` has its own status.
# Control: No checkpoint.
# Repeats: 3 of 3 runs; the control 0 of 3. The build before these fixes holds.
needs /usr/bin/python3 zgrep
seq 300000 >reads; gzip -k reads; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, subprocess, sys, time
p = subprocess.Popen(["zgrep", "1", "reads.gz"], stdout=subprocess.PIPE)
os.read(p.stdout.fileno(), 1)
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
p.stdout.close(); p.wait(); print("done")
END
native=$(/usr/bin/python3 "$dir/tools/p.py" /) || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || within 30 checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 60 $job || unsure "it did not end"
[ $status != 125 ] || bug "it halts: $(tail -n 1 "$dir/err")"
[ "$status $(cat "$dir/out")" = "0 $native" ] || bug "status $status with $(cat "$dir/out"), and natively $native"
holds "the native answer"
