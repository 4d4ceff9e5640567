# `standby-answers-without-the-launchers-inputs`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** The working directory, the job's directory and the output are shared. The inputs are on the launching machine's own disk, as in /scratch. The program adds them up late in its run. The launching machine loses power. A node takes the job over, and the program now sees that node's /scratch. It should print "sum 6", or the job should halt and keep its checkpoint. It prints "sum 0". `status` says finished, with 0, and the checkpoint is gone.

**Cause.** crates/launcher/src/deputy.rs:160 asks only whether the working directory and the output's directory are the same ones there. Any path that the job has not yet used is then looked up on the node's own file systems. Read, and confirmed by the outcome.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/standby-answers-without-the-launchers-inputs`.
