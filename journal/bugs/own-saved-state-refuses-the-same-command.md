# `own-saved-state-refuses-the-same-command`

**Found by** a model that tested the fixes to reruns, and wrote none of them.

**Showed.** A program renames new state over its input, before and after a checkpoint. Its launcher is killed, and the same command is refused though nobody has touched a file. No release had this.

**Cause.** The comparison asked only about the file that had the name at the cut, and not about one that the job had put there since.

**Fix.** That of [`rerun-misjudges-an-input-that-it-replaced`](rerun-misjudges-an-input-that-it-replaced.md).

**Test.** `tests/bugs/cases/own-saved-state-refuses-the-same-command`.
