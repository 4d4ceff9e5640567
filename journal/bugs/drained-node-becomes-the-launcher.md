# `drained-node-becomes-the-launcher`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** The first of four standing nodes is drained for maintenance. Then the launching machine is lost. The drained node takes the job over, though three members could. Its operator shuts it down, as `drain` allowed: SIGTERM to every process, and then the power. The job should not notice. It stops with 143, no other node takes over, and it lies there until somebody comes.

**Cause.** crates/launcher/src/pool/choice.rs:115 (`drain`) leaves the node's post open, with the succession and the rank that crates/launcher/src/pool/attendance.rs:37 gave it. Read, and confirmed by where the deputy runs.

**Fix.** A node that is drained or turned away gets new terms, by which its deputy declines.

**Cost.** None. SIGTERM to a deputy that has become the launcher still stops the job.

**Test.** `tests/bugs/cases/drained-node-becomes-the-launcher`.
