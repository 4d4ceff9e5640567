# The tasks of a job array shared one job

**Showed.** Task 1 was requeued, and task 2 went on from its checkpoint. Task 2's file got task 1's answer, with status 0.

**Cause.** A job's identity (`Recipe::identity`) was its command, directory and `<` files. The tasks of an array differ only in their environment.

**Fix.** The task's number, as Slurm, PBS, LSF and Grid Engine give it, is part of the job's identity, and so of its directory's name. Loops over a variable have the same trouble without an array, so a command is refused if both its `>` file and one of the user's variables differ from the stopped job's.

**Test.** `tests/bugs/cases/array-tasks-share-one-job`.

**Cost.** The record has two more fields. A job that is given a new `>` file and other variables at once needs `tessellate resume`. That is a refusal, since nothing shows whether the program reads the variable.
