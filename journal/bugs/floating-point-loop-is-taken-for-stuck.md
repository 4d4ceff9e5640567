# `floating-point-loop-is-taken-for-stuck`

**Found by** a model that tested the new work, and wrote none of it. No release had it.

**Showed.** `--stop-if-stuck` stopped a job whose threads ran `for (double x = 0; x < 1; x += step)`.

**Cause.** The test for spinners compared only the general registers. So placement, too, took such a loop for no progress, as it has in every release.

**Fix.** Where those stand still, the vector registers are compared too.

**Test.** `tests/bugs/cases/floating-point-loop-is-taken-for-stuck`.
