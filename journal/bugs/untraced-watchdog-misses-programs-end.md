# `untraced-watchdog-misses-programs-end`

**Showed.** in a job without a directory, `tail --pid` waits for the program's end. It never sees it, and after 35 s the status is 125.

**Cause.** the program has the launcher's pid, and the launcher must stay to wait for the children. Only a tracer can change what the kernel tells them.

**Tried.** traced commands are told (tests/bugs/cases/watchdog-misses-programs-end/fix.md). To begin tracing the sleeping ones at the program's end was written, and this case then held. It was undone: a thread that woke just as it was seized had its `write` cut short, and the status was 0 (journal/reviews/children.md).

**Fix.** Commands are traced from their start in every job. Without a directory the tracer notes no file, and only tells of the program's end and passes signals on. A command that cannot be traced is as before.

**Test.** `tests/bugs/cases/untraced-watchdog-misses-programs-end`.

**Cost.** In such a job too, each system call of a command takes some tens of microseconds longer, and no debugger can attach to it from outside. A tester measured `dd bs=1` as a command: 0.1 s became 17 s.
