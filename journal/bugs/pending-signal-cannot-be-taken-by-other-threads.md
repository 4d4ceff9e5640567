# `pending-signal-cannot-be-taken-by-other-threads`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** all threads block a signal. A thread other than the first sees it in `sigpending`, or has reaped the child that sent it. Yet its `sigtimedwait` with no time gives EAGAIN, and unblocking returns with no handler run. That is so in up to nine tries of ten, and never on Linux. The signal comes a moment later. So a thread that drains a stale SIGALRM before it goes on is hit by it afterwards.

**Cause.** crates/tasks/src/signals.rs:219 keeps a signal for the main thread until that has answered its poke. `pending_for` (line 149) shows it to every thread, but `dequeue` (line 191) gives it only to the main one. Only `kill` waits for that answer (crates/linux/src/signal/send.rs:87). A timer and a child's end do not. By reading; the control bears it out.

**Fix.** `sigtimedwait` takes a process's signal even while it is kept for another thread. So does a thread that unblocks one which `sigpending` has shown it. A thread that is only poked still cannot, so `alarm` goes on interrupting the main thread.

**Test.** `tests/bugs/cases/pending-signal-cannot-be-taken-by-other-threads`.
