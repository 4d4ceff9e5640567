# `cancelled-alarm-kills-the-job-later`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** Only a worker thread has SIGALRM unblocked. It guards a step in the usual way: set a handler and an alarm, do the step, cancel the alarm, put the old action back. Natively that is safe. Here an alarm that fell due just before it was cancelled comes afterwards, and kills the job with 142. In the same way a signal from system("kill -USR1 $PPID") can reach such a thread after `system` has returned.

**Cause.** crates/tasks/src/signals.rs (post) keeps the signal for the main thread until that has said that it blocks it. The worker's calls return meanwhile. Only read; the control fits.

**Fix.** A thread that changes the action of a signal which it does not block, while that is pending for the process, first lets it be taken, and then makes its call again.

**Test.** `tests/bugs/cases/cancelled-alarm-kills-the-job-later`.
