# Class: wrong-answer
# Promise: `as-linux`: a mapping holds its description's lock.
# Happens: A process has a file locked and mapped, and is adopted. It then closes the descriptor, and another process gets the lock.
# Control: It is not adopted.
needs flock; build job; echo abc >data
"$dir/job" keep </dev/null >/dev/null 2>&1 & native=$!
within 20 test -e ready || unsure "it did not start"
if [ -z "${CONTROL:-}" ]; then
  "$ts" adopt $native --nodes 2 --job-dir "$dir/job.d" &
  within 60 "$ts" checkpoint "$dir/job.d" || unsure "it was not adopted"
fi
touch close; within 20 test -e closed || unsure "it did not close the file"
! flock -n data true || bug "the lock has gone"
holds "the lock is held"
