# `held-command-never-hears-its-sigterm`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program reads the first line of a script that traps SIGTERM and notes its progress in a file. After a checkpoint it sends SIGTERM and waits, as Python's `p.terminate(); p.wait()` does. Natively, and here before, that returns at once. Now it waits, by the code for 10 minutes.

**Cause.** crates/origin/src/files/feeds/ahead.rs:60 lets a held command go only for a signal that it does not catch. Natively the signal interrupts its write to the full pipe. Only read; the control fits.

**Fix.** A held thread sleeps where it can take signals. If it catches one that asks it to end, its call fails with `EINTR`.

**Test.** `tests/bugs/cases/held-command-never-hears-its-sigterm`.
