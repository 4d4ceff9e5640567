# Class: lost job
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: a program opens /dev/stderr and /dev/stdin at a terminal. The job is stopped, and the terminal closes. `resume` looks for that terminal by its name,
#   and halts, or uses whichever has the name by now.
# Limit: 90
needs python3
build say
python3 -c 'import os, pty, subprocess, sys
screen, terminal = pty.openpty()
job = subprocess.Popen(sys.argv[1:], stdin=terminal, stderr=terminal)
print(job.pid, file=open("../pid", "w"), flush=True)
job.wait()' "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/say" go >out & terminal=$!
within 30 test -e waiting -a -s ../pid && checkpoint || unsure "no checkpoint"
kill "$(cat ../pid)"; ends 30 $terminal || unsure "it did not stop"
touch go
seq 100 >"$dir/err"
seq 3 | timeout 30 "$ts" resume "$dir/job" >>out 2>>"$dir/err" || bug "status $?: $(cat "$dir/err")"
head -100 "$dir/err" | cmp - <(seq 100) || bug "the start of the log was overwritten"
[ "$(cat out)" = 3 ] && grep -q logged "$dir/err" && holds "it went on with the new descriptors"
bug "it counted '$(cat out)', and logged '$(cat "$dir/err")'"
