# A loop over a variable shared one job

**Showed.** `K=21 tessellate run -- job >out.21` went on from the checkpoint of `K=31 ... >out.31`, and got its result.

**Cause.** Neither the environment nor the output's name is part of a job's identity.

**Fix.** The same command is refused if its `>` file and one of the user's variables both differ from the stopped job's. Either alone still goes on, as the documents promise.

**Test.** `tests/bugs/cases/loop-over-a-variable-shares-one-job`.

**Cost.** It is a halt, since nothing shows whether the program reads that variable. `tessellate resume` goes on.
