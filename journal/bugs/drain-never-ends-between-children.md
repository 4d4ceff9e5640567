# `drain-never-ends-between-children`

**Found by** a test of the saves before a change of members.

**Showed.** A program computes a batch, runs a command of 4 s, and repeats that. `checkpoint` succeeds between any two commands. But `drain` commits six checkpoints in 30 s, and then fails with "a child process is running". Release 0.4.0 drains the node in 6 s.

**Cause.** `take` (crates/launcher/src/epoch/rounds/take.rs) makes a new `Chase` at each try. Its first round lets the threads go on, so the second is put off by the next command, and the next try is a first round again. `join`, a node's return and a warned node's drain go the same way. Read, and the log's checkpoints fit.

**Fix.** Once an attempt has been put off for what the program was doing, the threads are held at the next cut.

**Cost.** Such a program stands still for that save, as all did before.

**Test.** `tests/bugs/cases/drain-never-ends-between-children`.
