# `sigaction-drops-another-threads-blocked-signal`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A thread blocks SIGURG, which is ignored by default, and is sent it. The main thread, which does not block it, installs a handler. The thread unblocks it. Natively the handler runs. Here the signal is lost. By reading, so is SIGCHLD or SIGWINCH.

**Cause.** `swap_action` (crates/tasks/src/signals.rs:182) goes by the caller's mask, and withdraws the signal from every thread's queue. Read, and the control confirms it.

**Fix.** `sigaction` withdraws only what the caller could take. It marks a signal that is still on its way to another thread, which drops it unless it blocks it.

**Test.** `tests/bugs/cases/sigaction-drops-another-threads-blocked-signal`.
