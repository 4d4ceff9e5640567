# Class: wrong-answer
# Promise: what cannot be carried over is refused first, and the process runs on.
# Happens: Only a mapping holds a process's `flock`. It is adopted, and another process then gets the lock while the program counts on it.
# Control: It keeps the descriptor. Then it must be adopted, with its lock.
needs flock; build job; echo abc >data
"$dir/job" ${CONTROL:+keep} </dev/null >/dev/null 2>&1 & native=$!
within 20 test -e ready || unsure "it did not start"
"$ts" adopt $native --nodes 2 --job-dir "$dir/job.d" 2> >(cat >"$dir/err") & job=$!
is_settled() { gone $job || "$ts" checkpoint "$dir/job.d"; }
within 60 is_settled || unsure "it was neither adopted nor refused"
if gone $job; then
  [ -z "${CONTROL:-}" ] && within 5 grep -q 'only a mapping holds its lock' "$dir/err" || unsure "it was refused: $(cat "$dir/err")"
fi
! flock -n data true || bug "the lock has gone"
touch go; ends 60 $native && [ $status = 0 ] || unsure "the program did not end well"
holds "the lock is held"
