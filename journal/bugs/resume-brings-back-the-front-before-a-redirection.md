# `resume-brings-back-the-front-before-a-redirection`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The script is `{ step; tessellate run -- tool; } >report`. After a stop it is given again, and the step writes B for A. That launcher is killed before its first checkpoint. `resume` puts A back, with status 0, and B is nowhere. By name or by `>>` B stays. Not a regression.

**Cause.** restore/given.rs `regard_front` sets `new_front` only in memory, and only for a rerun. begun.rs keeps its fronts on disk. Only read.

**Before the fix.** To let `resume` keep whatever front it finds was built. This case then held, but `echo resuming >report; tessellate resume DIR >>report` gave a part of that word as the front. To keep the front in the undo directory is left to try.

**Fix.** By [the rule](../failures/all-as-it-was.md), what stood in front of the job's output is an input. Other bytes there, or none, have the command refused (`restore/begun.rs`). So a job never has two fronts.

**Test.** `tests/bugs/cases/resume-brings-back-the-front-before-a-redirection`.
