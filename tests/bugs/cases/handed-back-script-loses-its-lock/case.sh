# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: a program gives its native answer. On Linux, record locks outlive execve.
# Happens: a regression; 10ef0cda holds. Under --binary, a program takes a lock with `lockf` and replaces itself by a shell, which adds one to a counter. Two such runs
#   start at once. The counter should be 2. It is 1, with status 0, since each shell runs without the lock.
# Cause: `offer` in crates/origin/src/process/hand_back.rs hands a run back though it holds record locks, and the job's exit then drops them. Read; /proc/locks confirms that the lock has gone.
# Fix: do not hand back a process that holds a record lock, or keep the lock on the description that is handed over.
# Control: the lock is a `flock`.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested these fixes and wrote none of them
build locked ${CONTROL:+-DFLOCK}
echo 0 >counter
echo 'read -r n <counter; sleep 4; echo $((n + 1)) >counter' >add
timeout 60 "$ts" run --nodes 2 --binary locked -- sh -c '"$0" & "$0"; wait' "$dir/locked" || unsure "the script failed"
[ "$(cat counter)" = 2 ] || bug "status 0, and the counter is $(cat counter) in place of 2"
holds "the runs took turns"
