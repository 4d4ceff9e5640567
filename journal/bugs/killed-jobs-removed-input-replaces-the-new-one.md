# `killed-jobs-removed-input-replaces-the-new-one`

**Found by** a model that tested the fixes to reruns, and wrote none of them.

**Showed.** A program removes its input after a checkpoint, and its launcher is killed. A new input takes that name. The same command puts the old one back over it, and gives the old answer with status 0.

**Cause.** Only the inputs that were used up before the cut were compared.

**Fix.** That of [`rerun-misjudges-an-input-that-it-replaced`](rerun-misjudges-an-input-that-it-replaced.md).

**Test.** `tests/bugs/cases/killed-jobs-removed-input-replaces-the-new-one`.
