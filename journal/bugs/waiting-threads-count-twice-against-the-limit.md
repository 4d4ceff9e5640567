# `waiting-threads-count-twice-against-the-limit`

**Found by** a test of many nodes and threads.

**Showed.** Under `ulimit -u 2048`, a pool of 1,024 threads waits for its tasks in a read of a pipe. That is well within the stated 1,536, and it works natively. The job halts with 125 and "cannot start a thread", with default options and no fault. No clone has failed. So it is with 3,000 threads under 4,096, and with reads of an eventfd, and with poll. The same command halts at the same place again.

**Cause.** Each call that blocks takes a thread of the launcher too (crates/origin/src/pool.rs:41), so a waiting thread counts twice on the launcher's machine, which is usually node 0's. `guest_threads` (crates/sys/src/limits.rs:28) leaves only a quarter for all others. When the pool cannot grow, the launcher exits. Read, and the control fits.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/waiting-threads-count-twice-against-the-limit`.
