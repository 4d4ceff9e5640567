# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: a job that was started at a terminal is stopped, and resumed with /dev/null, as under nohup. A child then reads its input and finds the end, and the job exits 0.
#   It should halt with status 125.
# Seen: 3 of 3.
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
[ -e harmless ] || bug "it halted at a child that reads nothing"
[ -s out ] && bug "the child went on, and gave $(cat out)"
seq 3 | timeout 30 "$ts" resume "$dir/job" --rerun-children >>out && [ "$(cat out)" = 3 ] || bug "it does not go on with a pipe either"
holds "it halted"
