# `standby-answers-without-the-launchers-inputs`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** The working directory, the job's directory and the output are shared. The inputs are on the launching machine's own disk, as in /scratch. The program adds them up late in its run. The launching machine loses power. A node takes the job over, and the program now sees that node's /scratch. It should print "sum 6", or the job should halt and keep its checkpoint. It prints "sum 0". `status` says finished, with 0, and the checkpoint is gone.

**Cause.** crates/launcher/src/deputy.rs:160 asks only whether the working directory and the output's directory are the same ones there. Any path that the job has not yet used is then looked up on the node's own file systems. Read, and confirmed by the outcome.

**Fix.** The launcher leaves a brief in the job's directory, with its mounts. A deputy uses a path only if it is on the file system where it found that brief, on one that both machines mount from one server, or among the system's own files (`hostfs/src/world.rs`). Any other path of the program's or a child's halts the job before it is used. See [the decision](../failures/standby-world.md).

**Cost.** After a takeover, a job halts if it turns to a disk that each machine has for itself, even to `/tmp`. `resume` goes on.

**Test.** `tests/bugs/cases/standby-answers-without-the-launchers-inputs`.
