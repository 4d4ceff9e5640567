# `warned-majority-leaves-spares-unused`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A job has two standing nodes and two spares. Both nodes get SIGTERM, as from a spot reclaim, and their machines wait for the daemons to end. The job should move to the spares. It takes a checkpoint on the two warned nodes alone, and lets their daemons end. Both copies go with them. It then waits for ever, with two sound spares idle. If the machines never come back, all of its work is lost. Two of three, with two spares, do the same.

**Cause.** crates/launcher/src/steward/mod.rs:105 drains only if the warned are at most half of the members. Spares are not counted. Line 92 then releases the daemons. Read, and confirmed by the launcher's messages.

**Fix.** The steward counts the spares that are up, and drains standing nodes whenever any node would be left (`steward/leavers.rs`). Under Slurm or ssh, SIGTERM stops the job only if most of all its daemons, spares included, have had it.

**Cost.** A job may be drained down to one machine, which then has the only copy. If the heap fits nowhere else, the checkpoint is still taken on the warned nodes.

**Test.** `tests/bugs/cases/warned-majority-leaves-spares-unused`.
