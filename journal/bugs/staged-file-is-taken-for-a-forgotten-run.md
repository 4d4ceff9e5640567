# A file that the batch script had copied halted a requeued job

**Showed.** The script copied a database to another file system. After a requeue, the program opened it for update, and was halted as if its directory were from a snapshot.

**Cause.** The time for which the job had not run was taken to last until the new launcher started, and the script runs before that.

**Fix.** Under Slurm it ends when the batch script starts.

**Test.** `tests/bugs/cases/staged-file-is-taken-for-a-forgotten-run`.
