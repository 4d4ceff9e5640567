# `longer-banner-in-a-log-refuses-the-command`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. The script is `echo "job $ID on $(hostname)" >run.log; tessellate run -- tool --log run.log`, and the tool only appends there. After a stop the banner is a byte longer (node9, node10). The same command is refused, each time: the remedy, to move the file away, is undone by the script. cf150497 went on.

**Cause.** rollback/src/restore/restaged.rs `regard_new_fronts`: `ensure!(now == len)`. Read; the control fits.

**Before the fix.** To put the job's lines behind a front of any length was built, and [doubled lines that somebody had edited](edited-lines-pass-for-a-new-front.md). So the refusal is back. `resume` goes on.

**Fix.** None: the refusal is now [the rule](../failures/all-as-it-was.md), since each guess that let such a job go on gave a wrong answer elsewhere. The case checks the refusal, and the way on.

**Test.** `tests/bugs/cases/longer-banner-in-a-log-refuses-the-command`.
