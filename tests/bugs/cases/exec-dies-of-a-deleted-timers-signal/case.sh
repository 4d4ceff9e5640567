# Class: lost-job
# Needs: plain use
# Promise: `as-linux`: `execve` deletes the POSIX timers, and Linux discards their pending signals with them.
# Happens: A program with a handler and a periodic `timer_create` timer calls execve. Natively the new program always runs. Here it is killed by
#   SIGALRM, with status 142. So is a forked child's.
# Cause: crates/tasks/src/table.rs:412 drops the timers, but not the signals that they have posted while execve held all signals. For a child,
#   hand_signals_over sends them to the real process. Only read.
# Fix: Withdraw each POSIX timer's signals in both places, as delete_timer does.
# Control: The timer is deleted before execve.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
for _ in 1 2 3 4 5 6 7 8; do
  "$dir/job" || unsure "it fails natively"
  timeout -s KILL 20 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}
  status=$?
  [ $status != 142 ] || bug "the new program was killed by the old one's timer"
  [ $status = 0 ] || unsure "status $status"
done
holds "the new program ran"
