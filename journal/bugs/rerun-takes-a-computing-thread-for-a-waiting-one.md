# `rerun-takes-a-computing-thread-for-a-waiting-one`

**Found by** the model that was fixing [`rerun-takes-an-optional-input-for-an-awaited-file`](rerun-takes-an-optional-input-for-an-awaited-file.md), as what that fix left.

**Showed.** A tool looks for an optional file before each part of its work, and writes nothing until its end. The file is added during a stop. The same command gives status 0, with the file used for only some parts.

**Cause.** Only the launcher judged whether a thread was waiting, and it sees only calls.

**Fix.** A thread that has used 1 s of CPU time since it looked in vain tells the launcher, before its next look, that it has moved on (`crates/linux/src/files/polls.rs`). Work in shorter parts makes the same calls as a loop that spins for the file, and is still taken for one.

**Test.** `tests/bugs/cases/rerun-takes-a-computing-thread-for-a-waiting-one`.

**Cost.** A stored field in each thread. A poller that computes for longer between two looks needs `resume`.

The limit was 0.1 s at first. Then the gate once refused the command of `stop-saves-a-forked-childs-death-by-sigpipe`, whose pollers print 100 lines between looks. By reading, our own work on those calls had counted as computing. [A later fix](rerun-takes-short-stints-for-waiting.md) leaves that out.
