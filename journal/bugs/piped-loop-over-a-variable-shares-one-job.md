# A loop over a variable shared one job, if its output was piped

**Showed.** `K=21 tessellate run -- job | gzip >out.21` went on from the checkpoint of `K=31`, and got its result.

**Cause.** Only another `>` file showed that the command meant another computation.

**Fix.** [Any variable that differs](../failures/same-command.md) has the same command refused, but for those of the login and the allocation.

**Test.** `tests/bugs/cases/piped-loop-over-a-variable-shares-one-job`.

**Cost.** That is so even if the program never reads it. `tessellate resume` goes on.
