# Class: wrong-answer
# Needs: a machine that forbids ptrace, and --rerun-children
# Promise: `as-linux`: a command has the status that it has on Linux.
# Happens: As wrapper-is-given-its-childs-sigpipe, where no command can be traced. The wrapper gives 0 on Linux, and here "dies" of SIGPIPE.
#   A command that writes it all by itself must still die of that.
# Cause: Only the tracer told of a command's forks.
# Control: No checkpoint.
needs /usr/bin/python3 perl
here=$lib/cases/untraced-script-makes-its-marker build no-ptrace
seq 300000 >reads; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, subprocess, sys, time
wrapper = ["perl", "-e", "$| = 1; print qq(header\\n); sleep 3; system q(cat reads); exit 0"]
commands = [subprocess.Popen(it, stdout=subprocess.PIPE) for it in (wrapper, ["cat", "reads"])]
for it in commands: os.read(it.stdout.fileno(), 1)
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
for it in commands: it.stdout.close(); print(it.wait())
END
native=$(/usr/bin/python3 "$dir/tools/p.py" / | xargs)
[ "$native" = "0 -13" ] || unsure "natively: $native"
TESSELLATE_TRUST_ROOM=1 "$dir/no-ptrace" "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h --rerun-children -- \
  /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || within 30 checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 60 $job || unsure "it did not end"
[ "$status $(xargs <"$dir/out")" = "0 $native" ] || bug "status $status with $(xargs <"$dir/out"), and natively $native"
holds "the native answer"
