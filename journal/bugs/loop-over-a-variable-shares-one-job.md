# A loop over a variable shared one job

**Showed.** `K=21 tessellate run -- job >out.21` went on from the checkpoint of `K=31 ... >out.31`, and got its result.

**Cause.** Neither the environment nor the output's name is part of a job's identity.

**Fix.** [Any variable that differs](../failures/same-command.md) has the same command refused, but for those of the login and the allocation.

**Test.** `tests/bugs/cases/loop-over-a-variable-shares-one-job`.

**Cost.** That is so even if the program never reads it. `tessellate resume` goes on.
