# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: `as-linux`; docs/capacity.md: a job may have three quarters of the threads that `ulimit -i` allows, and beyond that `clone` fails.
# Happens: Under `ulimit -i 1024`, 380 threads wait in a blocking read of a pipe. The user's other processes have 200 timers, which is within the quarter that is left for them.
#   Every `clone` succeeds, but many of the reads fail with EAGAIN, in silence, and the status is 0. So do `poll`, `select`, `epoll_wait` and `flock`, and a blocking `write` comes back short.
# Cause: Each call that waits takes a timer of the launcher's, which counts against the same limit. If it cannot be made, the errno goes to the program (crates/origin/src/cancel.rs:32).
#   `TIMERS_PER_THREAD` (crates/sys/src/limits.rs:12) allows for the worker's two alone. Read, and the counts fit.
# Fix: Never give that errno to the program: halt as the worker does, or wait for a turn.
# Control: The other process has no timers.
# Repeats: 3 of 3 runs; the control holds in 3 of 3. Release 0.4.0 has it even in the control.
needs_root; needs setpriv prlimit; build pool -lrt
user=$((3200000 + RANDOM))
cp "$ts" "$dir/tessellate"; chmod 755 "$dir"; mkdir "$dir/home"; chown $user "$dir/home"; cd "$dir/home" || unsure "no home"
as_user=(setpriv "--reuid=$user" "--regid=$user" --clear-groups prlimit --sigpending=1024 env HOME="$PWD" XDG_STATE_HOME="$PWD" TMPDIR="$PWD")
timers=200; [ -z "${CONTROL:-}" ] || timers=0
"${as_user[@]}" "$dir/pool" timers $timers &
within 10 test -e ready || unsure "the other process has no timers"
[ "$(timeout 20 "${as_user[@]}" "$dir/pool" 380)" = 0 ] || unsure "it fails natively"
said=$(timeout -s KILL 80 "${as_user[@]}" "$dir/tessellate" run --nodes 1 --memory-per-node 500M -- "$dir/pool" 380 2>&1); status=$?
[ $status = 3 ] && holds "a clone was refused"
[ $status = 125 ] && [[ $said = *'ulimit -i'* ]] && holds "it halted: $said"
[ $status = 0 ] && [[ $said =~ ^[0-9]+$ ]] || unsure "status $status: $said"
[ "$said" = 0 ] || bug "$said of 380 blocking reads failed with EAGAIN, and the status was 0"
holds "no read failed"
