# `recovery-strands-threads-on-the-first-node`

**Found by** a model that tested the core and wrote none of it.

**Showed.** 64 threads on four nodes take turns at a lock under which they make a system call, and then each computes alone. A checkpoint is taken in the first phase, and one worker is killed. In the second phase each node should have 16 threads, as it has without the kill. All stay on node 0 for the rest of the job, and three nodes idle. This may be the first lead in leads.md: an assembler that did not end after three faults, with 899 of 1,024 threads on node 0.

**Cause.** A thread that has come for a lock, or waits at the door for it, has its way home only in its Stay's pass (crates/worker/src/visits/stay.rs). Guest::capture (crates/worker/src/guest/mod.rs:354) leaves that out of the ThreadImage, so the checkpoint has it as one of node 0's, and crates/launcher/src/epoch/start/deal.rs:23 gives it back to that node. Under `spread` nothing ever evens threads out; `auto` did within seconds. Read, and it agrees with `status` and the control.

**Fix.** With its cut, each node names the homes of the threads that have only come for a lock. The launcher saves each among its home's threads. A staying thread that forks still forgets its home.

**Test.** `tests/bugs/cases/recovery-strands-threads-on-the-first-node`.
