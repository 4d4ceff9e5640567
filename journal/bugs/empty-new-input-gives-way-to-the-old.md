# `empty-new-input-gives-way-to-the-old`

**Found by** a model that tested reruns of scripts and wrote none of them.

**Showed.** A script's filter writes `hits`, which the program reads and removes. The launcher is killed before any checkpoint. The script is given again, and its filter now finds nothing. Linux gives 0. The old `hits` comes back in place of the empty one, and the job gives 11 with status 0. So it is if the program edits, replaces or renames its input, and for an edit also after an orderly stop. No file is appended to, as in the known issue.

**Cause.** Any empty file was taken for the job's own, or for an output that must come back.

**Fix.** A fresh start is refused if an input that the job had edited, moved or removed is now empty, and the job did not leave it so (`refuse_dropped_inputs`). So is a checkpoint, for one that it had edited. To keep the empty file would lose the input, if the job made that just as its launcher died.

**Cost.** That refusal. `resume` goes on with the old input, and `remove` lets the script begin with the new.

**Test.** `tests/bugs/cases/empty-new-input-gives-way-to-the-old`.
