# Displaced threads starved

**Showed.** With 256 threads for each core, all missing pages, some got no core for 30 s.

**Cause.** A thread that was preempted just after waking went on a stack, which was served only when no reply waited, and then from the top.

**Fix.** One that has been there for a slice joins the back of the threads with replies.

**Test.** `tests/bugs/cases/displaced-threads-starve`. Also `a_displaced_thread_gets_a_core_though_replies_never_stop` in the scheduler's
tests.
