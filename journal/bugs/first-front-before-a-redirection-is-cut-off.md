# `first-front-before-a-redirection-is-cut-off`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The script is `{ step; tessellate run -- tool; } >report`, and the step writes nothing, as `grep` may. The tool prints. After a stop it is given again, and the step writes a line. That is gone, with status 0 and no copy. So it is after a kill, with or without a checkpoint. Not a regression.

**Cause.** restore/given.rs `regard_front` returns at once if the old front's length is 0. Only read.

**Before the fix.** To judge an empty front as any other was built, and this case then held. It was not kept: that also reaches every `>>` and every scheduler's log, and had been run on only three other cases. It is the fix left to try.

**Fix.** By [the rule](../failures/all-as-it-was.md), what stood in front of the job's output is an input. Other bytes there, or none, have the command refused (`restore/begun.rs`).

**Test.** `tests/bugs/cases/first-front-before-a-redirection-is-cut-off`.
