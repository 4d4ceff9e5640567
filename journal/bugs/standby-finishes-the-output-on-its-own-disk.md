# `standby-finishes-the-output-on-its-own-disk`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** The working directory and the job's directory are shared. The program writes its result on the launching machine's own disk, as with -o /scratch/result. That machine loses power. A node takes over, finds no such file, makes it again on its own disk, and finishes there. Nothing says so. The launching machine comes back. `status` says finished, with 0, and the result that the user named has only its first half. The whole one is in some node's scratch space. The job should have halted and kept its checkpoint, or at least not have given 0.

**Cause.** crates/launcher/src/deputy.rs:160 checks only the working directory and the directory of standard output. The restore takes a written file that is absent for one that was deleted. Read, and confirmed by the outcome.

**Fix.** See `standby-answers-without-the-launchers-inputs`. Every name in the checkpoint and the undo log is held to that, before the deputy claims the record and again before a file is put back.

**Cost.** Such a job has no standby.

**Test.** `tests/bugs/cases/standby-finishes-the-output-on-its-own-disk`.
