# `exec-dies-of-a-deleted-timers-signal`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A program with a handler and a periodic `timer_create` timer calls execve. Natively the new program always runs. Here it is killed by SIGALRM, with status 142. So is a forked child's.

**Cause.** crates/tasks/src/table.rs:412 drops the timers, but not the signals that they have posted while execve held all signals. For a child, hand_signals_over sends them to the real process. Only read.

**Fix.** `execve` withdraws the signals of the timers that it deletes, and none of those is handed to a child's new program.

**Test.** `tests/bugs/cases/exec-dies-of-a-deleted-timers-signal`.
