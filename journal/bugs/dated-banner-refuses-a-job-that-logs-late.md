# `dated-banner-refuses-a-job-that-logs-late`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION of a5fbbc9a. The script is `date >log; tessellate run -- tool`. The tool's first line in the log comes after its checkpoint, and the launcher is killed. The same script, with a banner of the same length, is refused: "has been rewritten". The build before finished, with the old banner.

**Cause.** restore/begun.rs:75 refuses every late log, even if it has just its old length and so none of the job's lines. Only read.

**Before the fix.** To keep a front of the old length was built for a fresh start, and [repeated a killed run's line](trimmed-log-repeats-a-killed-runs-line.md). It needs a hash of the lines that are being undone. Without the refusal the script's old result comes back, which is worse. `resume --keep-new-files` goes on.

**Fix.** None: the refusal is now [the rule](../failures/all-as-it-was.md), since each guess that let such a job go on gave a wrong answer elsewhere. The case checks the refusal, and the way on.

**Test.** `tests/bugs/cases/dated-banner-refuses-a-job-that-logs-late`.
