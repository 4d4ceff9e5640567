# `waiting-threads-count-twice-against-the-limit`

**Found by** a test of many nodes and threads.

**Showed.** Under `ulimit -u 2048`, a pool of 1,024 threads waits for its tasks in a read of a pipe. That is well within the stated 1,536, and it works natively. The job halts with 125 and "cannot start a thread", with default options and no fault. No clone has failed. So it is with 3,000 threads under 4,096, and with reads of an eventfd, and with poll. The same command halts at the same place again.

**Cause.** Each call that blocks takes a thread of the launcher too (crates/origin/src/pool.rs:41), so a waiting thread counts twice on the launcher's machine, which is usually node 0's. `guest_threads` (crates/sys/src/limits.rs:28) leaves only a quarter for all others. When the pool cannot grow, the launcher exits. Read, and the control fits.

**Fix.** The launcher's threads for calls and the guest's threads now share seven eighths of the limit. When they reach that, the calls that have waited longest take turns, in `crates/origin/src/pool.rs`.
The guest's thread is poked as for a signal, finds none, and makes its call again. An eighth of the pool is kept for new calls, so the write that wakes a reader does not queue behind readers.

| Option | Why, or why not |
|---|---|
| Allow the guest only half of the limit | It takes threads from every program, for the few whose threads all wait |
| Wait for descriptors on one epoll thread | Locks, `wait4`, `sigwait` and the opening of a named pipe cannot be polled, and each call would need a second way to wait |
| **Take turns** | It uses only what signals and migrations use already, and does nothing below the limit |

**Cost.** At the limit, each of the pool's threads changes its call two or three times a second, and a call that is out of turn sees its data that much later.

**Test.** `tests/bugs/cases/waiting-threads-count-twice-against-the-limit`.
