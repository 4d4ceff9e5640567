# Class: hang
# Needs: plain use
# Promise: `no-hang`, `child-input`: a command that is let finish early costs the program nothing.
# Happens: The program reads a line of `gzip -dc`, works past a checkpoint, pauses the command with SIGSTOP and waits with WUNTRACED, then sends SIGCONT and reads
#   the rest. Natively the wait reports the stop. Here it never returns, with no word. At 10ef0cda it reported the end instead.
# Cause: tasks/src/ran_ahead.rs `signal_as_if_running` does nothing for SIGSTOP, SIGTSTP and SIGCONT, and children.rs `try_wait` hides the withheld end. Only read.
# Fix: Report Stopped and Continued, with SIGCHLD, for a command whose end is withheld.
# Control: No checkpoint.
# Repeats: 3 of 3 runs; the control 0 of 3.
needs /usr/bin/python3 gzip
seq 300000 | gzip >reads.gz; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, signal, subprocess, sys, time
p = subprocess.Popen(["gzip", "-dc", "reads.gz"], stdout=subprocess.PIPE)
p.stdout.readline()
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
p.send_signal(signal.SIGSTOP)
print(os.WIFSTOPPED(os.waitpid(p.pid, os.WUNTRACED)[1]), end=" ")
p.send_signal(signal.SIGCONT)
print(len(p.stdout.read()), p.wait())
END
native=$(timeout 20 /usr/bin/python3 "$dir/tools/p.py" /) || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || within 30 checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 25 $job || bug "it never hears that its command has stopped"
[ "$status $(cat "$dir/out")" = "0 $native" ] || bug "status $status with $(cat "$dir/out"), and natively $native"
holds "the native answer"
