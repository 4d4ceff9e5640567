# `scripts-touch-refuses-a-fresh-start`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION of a5fbbc9a. The script is `touch result; tessellate run -- tool`. The tool moves the last result to a backup, and never reads it. The launcher is killed before any checkpoint. The same script is refused for good: "seems to have been staged empty". The build before gave the native files. So it is if the tool removes or replaces a stale file that the script touches or empties.

**Cause.** restore/restaged.rs:94-102 `refuse_dropped_inputs` takes any moved or removed file for an input, read or not. Only read.

**Before the fix.** The log does not say whether the job had read the file, and one that it has moved may be read later. Without the refusal, [an empty input gets the old one's answer](empty-new-input-gives-way-to-the-old.md), which is worse. `resume` goes on.

**Fix.** None: the refusal is now [the rule](../failures/all-as-it-was.md), since each guess that let such a job go on gave a wrong answer elsewhere. The case checks the refusal, and the way on.

**Test.** `tests/bugs/cases/scripts-touch-refuses-a-fresh-start`.
