# `scripts-empty-front-goes-back-to-an-earlier-one`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A script's step begins a file to which the job appends. After a stop the step writes nothing, and its old result comes back. So it does over a new result that begins with the old one, if the job first appended after its checkpoint and was killed.

**Cause.** An emptied file is promised to come back. And with none of the job's lines in a checkpoint, nothing tells a longer beginning from lines that others have appended.

**Before the fix.** [The other ways](scripts-front-goes-back-to-an-earlier-one.md) are fixed. An empty result is the very file that an engine's or a shell's emptying leaves, so no rule can serve both. A refusal was built for each way. With the first, a log that was emptied during a stop no longer came back. With the second, a job was refused because another had appended a line. For that one, the job's undone lines could be recognised by a hash of each, which is not kept.

**Fix.** By [the rule](../failures/all-as-it-was.md), what stood in front of the job's output is an input. Other bytes there, or none, have the command refused (`restore/begun.rs`).

**Test.** `tests/bugs/cases/scripts-empty-front-goes-back-to-an-earlier-one`.
