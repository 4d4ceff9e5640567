# `shipped-output-refuses-the-same-command`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. A collector moves each finished chunk elsewhere, and the command does not name them. One goes within two minutes before the stop. The same command is refused: "another process took ... shortly before the job's checkpoint". cf150497 went on. A collector is excused only if it also took one between the last two checkpoints, so this is met by any job that is stopped before its first, or whose chunks are rarer than its checkpoints.

**Cause.** rollback/src/tracker/losses.rs `taken_outputs`, `ENGINES_LEAD`; restore/inputs.rs `refuse_taken_outputs`. Only read.

**Before the fix.** This is the cost of [`output-deleted-long-before-a-stop-does-not-come-back`](output-deleted-long-before-a-stop-does-not-come-back.md), which was a wrong answer, so that fix stays. Only a descriptor would tell a move from a deletion, and one for every output would hold the room of all that a collector copies and deletes. `resume` and a requeue go on.

**Fix.** None: the refusal is now [the rule](../failures/all-as-it-was.md), since each guess that let such a job go on gave a wrong answer elsewhere. The case checks the refusal, and the way on.

**Test.** `tests/bugs/cases/shipped-output-refuses-the-same-command`.
