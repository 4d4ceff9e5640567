# `warned-daemon-ends-though-nothing-was-saved`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** The program is running a command that takes 80 s. One of four standing daemons gets SIGTERM, and its machine waits for it to end. The job should drain that node when the command is over. After a minute it has failed to take a checkpoint twice, and tells the daemon that it may go. The daemon ends, the job has lost a node, and it halts, since it cannot go back past the command's start.

**Cause.** crates/launcher/src/steward/mod.rs:92 releases the warned nodes whatever came of the checkpoint. Read, and confirmed by the launcher's messages.

**Fix.** A warned node is released only after its drain or a checkpoint has succeeded. A drain that the program put off is ordered again.

**Cost.** A daemon may outlast its first SIGTERM until the job ends.

**Test.** `tests/bugs/cases/warned-daemon-ends-though-nothing-was-saved`.
