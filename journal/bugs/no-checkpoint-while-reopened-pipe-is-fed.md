# no-checkpoint-while-reopened-pipe-is-fed

**Showed.** A program read a command's pipe by the name `/dev/fd/N`. No checkpoint was taken meanwhile, and the loss of a node halted the job.

**Cause.** [A spool](no-checkpoint-while-child-runs.md) was put only in a pipe that the program had open once.

**Fix.** Each of its openings is replaced.

**Test.** `tests/bugs/cases/no-checkpoint-while-reopened-pipe-is-fed`.
