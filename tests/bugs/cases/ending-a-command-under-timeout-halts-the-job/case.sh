# Class: lost-job
# Needs: plain use
# Promise: `as-linux`, `child-input`: a command that is let finish early costs the program nothing.
# Happens: REGRESSION. The program peeks at `timeout 100 gzip -dc`, works past a checkpoint, sends SIGTERM, waits, and ignores the status. It finished at 10ef0cda.
#   Now the job halts, with no failure, and speaks of a SIGPIPE though no pipe was closed. So it does for SIGQUIT to a plain `gzip`.
# Cause: tasks/src/ran_ahead.rs `signal_as_if_running` marks it abandoned with no known ending, and `as_if_cut_short` halts. A cousin of `peek-at-zgrep-halts-the-job`. Only read.
# Fix: As for that case: give no feed to a command whose ending is unknown, unless a stop needs one.
# Control: No checkpoint.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda holds.
needs /usr/bin/python3 gzip
seq 300000 | gzip >reads.gz; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, subprocess, sys, time
p = subprocess.Popen(["timeout", "100", "gzip", "-dc", "reads.gz"], stdout=subprocess.PIPE)
p.stdout.readline()
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
p.terminate(); p.wait(); print("done")
END
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || within 30 checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 40 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 done" ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "the native answer"
