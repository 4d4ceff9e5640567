# Displaced threads starved

**Showed.** With 256 threads for each core, all missing pages, some got no core for 30 s.

**Cause.** A thread that was preempted just after waking went on a stack, which was served only when no reply waited, and then from the top.

**Fix.** One that has been there for a slice joins the back of the threads with replies.

**Test.** `tests/bugs/cases/displaced-threads-starve`. Also `a_displaced_thread_gets_a_core_though_replies_never_stop` in the scheduler's
tests.

**Later.** The case still failed now and then, with a wait of 16 s. This time the thread was in the fair queue. It had been charged for up to two slices, as
happens when the host takes its core away, and had to wait until 255 others had run as long, 100 us at a time. The queue had its turns, but they went to
whoever had run least. Now every second one goes to the longest waiter, once that has waited for half a second. The test is
`a_thread_that_ran_for_a_slice_need_not_wait_until_hundreds_have_caught_up`.

**Cost.** On a node that crowded, a thread that is woken may wait for one more turn.
