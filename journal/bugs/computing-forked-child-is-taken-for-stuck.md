# `computing-forked-child-is-taken-for-stuck`

**Found by** a test of the operator's tools.

**Showed.** The program forks, and waits while its child computes, as Python's `multiprocessing` does. With --stop-if-stuck, the job says that it "has made no progress", and exits with 124, which is never requeued. There is no fault.

**Cause.** crates/launcher/src/stuck.rs:42 (`is_progress_from`) knows two kinds of CPU time. `useful_micros` is booked at a guest thread's kicks (worker/src/guest/mod.rs, `on_kick`), and `children_cpu_s` is that of the launcher's own children (watch/children.rs:28). A forked child runs in a process of its own beside node 0's worker, and is in neither. Read.

**Fix.** The origin is asked for the CPU time of all of the job's other processes: forked children, which report theirs four times a second of it, commands, and their orphans. Any change counts as progress.

**Cost.** With that option, a search of `/proc` each second while a command runs.

**Test.** `tests/bugs/cases/computing-forked-child-is-taken-for-stuck`.
