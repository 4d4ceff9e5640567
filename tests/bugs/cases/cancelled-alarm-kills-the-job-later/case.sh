# Class: lost-job
# Needs: plain use
# Promise: `as-linux`: `alarm` is marked full. Once a thread has cancelled its alarm, a signal that only it can take has been handled or never comes.
# Happens: Only a worker thread has SIGALRM unblocked. It guards a step in the usual way: set a handler and an alarm, do the step, cancel the alarm,
#   put the old action back. Natively that is safe. Here an alarm that fell due just before it was cancelled comes afterwards, and kills the job with
#   142. In the same way a signal from system("kill -USR1 $PPID") can reach such a thread after `system` has returned.
# Cause: crates/tasks/src/signals.rs (post) keeps the signal for the main thread until that has said that it blocks it. The worker's calls return
#   meanwhile. Only read; the control fits.
# Fix: Have the reply to SwapTimer, SwapAction and Wait wait for a kept signal to be taken or opened, as `kill` does by AwaitReceiver, and then look
#   for it.
# Control: The worker: the main thread does it.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
"$dir/job" || unsure "it fails natively"
timeout -s KILL 90 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}
status=$?
[ $status != 142 ] || bug "it died of an alarm that it had cancelled"
[ $status = 0 ] || unsure "status $status"
holds "no alarm came late"
