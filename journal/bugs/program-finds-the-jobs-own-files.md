# `program-finds-the-jobs-own-files`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** in a real Slurm, and with no option, `tessellate run -- grep -rl needle .` should name one file. It also names the job's own record, in ./.tessellate, and Slurm says COMPLETED. `tar c .`, `find .` and any tool that takes all files below its directory get them too. One that changes what it finds, such as `pigz -r .`, would rewrite the job's checkpoints.

**Cause.** the default job directory is made below the working directory (crates/tessellate/src/venue.rs:109), but a listing leaves out only the undo directory and what a restore leaves (crates/origin/src/files/listing.rs:127). Read, and the control confirms it.

**Fix.** The program's listings leave out `.tessellate` above the job's directory, our files in that directory, and the directory itself unless the user keeps other files there. Children and `--binary` scripts still see them.

**Test.** `tests/bugs/cases/program-finds-the-jobs-own-files`.
