# Displaced threads starved

**Showed.** With 256 threads for each core, all missing pages, some got no core for 30 s.

**Cause.** A thread that was preempted just after waking went on a stack, which was served only when no reply waited, and then from the top.

**Fix.** One that has been there for a slice joins the back of the threads with replies.

**Test.** `tests/bugs/cases/displaced-threads-starve`. Also `a_displaced_thread_gets_a_core_though_replies_never_stop` in the scheduler's
tests.

**Later.** The case still failed now and then, with waits of 12 to 22 s, most often on a busy host. There were two more causes.

- A thread that had been charged for a slice or two waited in the fair queue until 255 others had run as long, 100 us at a time. Now every second turn goes to
  the longest waiter, once that has waited for half a second.
  Test: `a_thread_that_ran_for_a_slice_need_not_wait_until_hundreds_have_caught_up`.
- A turn was timed from its grant, so it could be over before the host had woken the thread, again and again. Such a turn now begins when the thread wakes, and
  the kick that was to end it is not taken as a sign of spinning. `a_thread_that_the_host_was_slow_to_wake_still_gets_to_run` tests the scheduler's part. Only
  the case, on a busy host, shows the rest.

Neither fix was enough alone. With both, the longest wait in 13 runs at a load of 30 to 75 on 32 cores was 5.4 s.

**Cost.** On a crowded node, a thread that is woken may wait for one more turn.
