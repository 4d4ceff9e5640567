# `rerun-misjudges-an-input-that-it-replaced`

**Found by** the random draws of `tests/reruns`, written by the model that fixed [`rerun-destroys-new-input-that-it-rewrites`](rerun-destroys-new-input-that-it-rewrites.md).

**Showed.** A program renames a new file over its input after its last checkpoint. If the user then edited that file, the same command gave the old answer with status 0. If the program had replaced it once before, the command was refused with nothing changed.

**Cause.** Whether the file was as the job had left it was guessed from a kept link. And an input that was first read after the checkpoint was not compared at all.

**Fix.** The comparison asks the restore, which knows each file that the job has made, and its length and time after the job's last write. Any older file that the job has overwritten or replaced since the checkpoint is taken for an input.

**Test.** `tests/bugs/cases/rerun-misjudges-an-input-that-it-replaced`.
