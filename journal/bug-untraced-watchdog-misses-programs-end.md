# untraced-watchdog-misses-programs-end

**Showed.** In a job without a directory, `tail --pid` never saw the program's end. It was killed after 35 s, and status 0 became 125.

**Cause.** The program has the launcher's pid, and the launcher must stay to wait for the children. Only a tracer can change what the kernel tells them, and such a job had none.

**Fix.** After the program's end, whenever the children have been quiet for a second, a tracer takes on their threads, and [answers as Linux would](bug-watchdog-misses-programs-end.md).
To be seized is to be stopped, so it takes only threads that sleep in a call which Linux takes up again.

**Limits.** Where tracing is forbidden, the job ends with 125 as before. So it does for a watchdog that is busy, or waits only in another call, such as `epoll_wait`.
With Yama's scope 1, only a command that the program itself started can be seized. A thread that wakes in the microseconds between the look and the stop, and at once
blocks in a write, gets a short count, as after Ctrl-Z.

**Test.** `tests/bugs/cases/untraced-watchdog-misses-programs-end`.

**Cost.** The watchdog learns of the end a second or two late. Children that have been seized make their later system calls more slowly.
