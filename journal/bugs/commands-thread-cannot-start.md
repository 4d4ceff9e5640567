# commands-thread-cannot-start

**Showed.** A program that started commands up to `ulimit -u` was halted with "internal error: panicked".

**Cause.** The origin reported a thread that could not start in words that the launcher did not know. Each command also takes [one more thread](watchdog-misses-programs-end.md) now.

**Fix.** Without that thread, the command's first thread waits for it, and it gets no death signal at the program's end. If another of the origin's threads cannot start, the job still halts, but says to raise `ulimit -u`.

**Test.** `tests/bugs/cases/commands-thread-cannot-start`.
