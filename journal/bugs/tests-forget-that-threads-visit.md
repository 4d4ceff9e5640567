# Four tests forgot that threads visit their locks

**Found by** the gate, in which `status_follows_a_job_to_its_end` failed once. Its message was not kept.

**Showed.** The test's steps were repeated 720 times, six at once on four cores. 108 of 2,074 answers of `status` had threads on node 0 that were dealt elsewhere, and in 100 some node had none,
which the test forbids. The state, the refusal of a second job, the exit status and standard error were right every time.

**Cause.** The test was wrong. Even with `--placement spread`, a thread goes to node 0 for a contended critical section, and `status` rightly lists it there.
With `--visits never`, 720 more runs showed no thread away from its node.

**Fix.** That test, `migrate_returns_once_the_thread_has_moved`, `a_killed_worker_is_replaced_on_its_own_node` and `nodes_can_be_drained_and_can_join` run both with visits and without.
Only without do they demand that a thread be in its place at once. The last two are not known to have failed.
