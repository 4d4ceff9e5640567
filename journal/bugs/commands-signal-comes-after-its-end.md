# commands-signal-comes-after-its-end

**Showed.** A command signalled its parent and exited. Now and then the parent's wait returned before the handler had run.

**Cause.** The signal and the end came to the origin by different threads, and nothing could tell whether a handler in the launcher had yet to run.

**Fix.** The launcher blocks these signals, and takes them from a `signalfd` (`crates/sys/src/inbox.rs`). The thread that sees a command end empties that first.
For a forked parent, it waits until what that one's placeholder has reported has been acted on.

**Test.** `tests/bugs/cases/commands-signal-comes-after-its-end`. It now tries a forked parent too, and its rounds are made by a C program for some seconds, since 5,000 of a shell's took too long.

**Cost.** Short-lived tools that the launcher runs, such as `scontrol`, inherit the blocked signals.
