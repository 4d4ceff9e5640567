# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: a job that was started at a terminal is resumed with /dev/null as its input, and then opens /dev/stdin. It finds the end, and exits 0.
# Limit: 90
needs python3
build ask
python3 -c 'import os, pty, sys
terminal, input = pty.openpty()
if not os.fork(): os.close(input); os.close(2); os.read(terminal, 1); sys.exit()
os.dup2(input, 0)
os.execv(sys.argv[1], sys.argv[1:])' "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/ask" go >out 2>"$dir/err" & launcher=$!
within 30 grep -q waiting "$dir/err" && checkpoint || unsure "no checkpoint"
kill $launcher; wait $launcher
touch go
timeout 30 "$ts" resume "$dir/job" </dev/null >>out
status=$?
[ $status = 0 ] && bug "status 0 and '$(cat out)', though nobody ended the input"
[ $status = 125 ] || unsure "status $status"
holds "it halted"
