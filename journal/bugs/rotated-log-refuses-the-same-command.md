# `rotated-log-refuses-the-same-command`

**Found by** a model that tested scripts against the last release, which went on.

**Showed.** After a log that the job appends to had been rotated, the same command was refused, and no word excused it.

**Cause.** By [the rule](../failures/all-as-it-was.md), the log's older lines are a front, which has gone. If it was moved away before a checkpoint, it is a taken output.

**Fix.** The refusal names the file for `TESSELLATE_IGNORE`. The word must name that very file, since its directory may hold results too. It excuses a front only if nothing of others' stands there now.

It cannot go on unasked, even if the job never read the log. That brings the older lines back, and a rotation leaves just what
[a step whose result is now empty](scripts-empty-front-goes-back-to-an-earlier-one.md) does, or [an engine that deletes an output](engines-deletion-passes-for-a-collectors.md).

**Test.** `tests/bugs/cases/rotated-log-refuses-the-same-command`.
