# `own-removal-refuses-the-same-command`

**Found by** the promise check, in trial 35 of seed 263977, and made to repeat by a model that wrote none of the code.

**Showed.** A job had read and removed an input, and changed that directory again after its checkpoint. Once its launcher was killed, the same command was refused with "had read and removed".

**Cause.** The directory's time of change was compared with the one at the cut, whoever had moved it.

**Fix.** The job notes the time with which each of its calls, each child and each restore leaves such a directory, in `log/dates.rs`. A directory that still has that time is as the job left it.
An earlier rule allowed any change within 2 s of the last record. That let a quick script's staging pass, so it has not come back.

**Cost.** One `statx` and one unsynced write for each change of a name there. If the launcher is lost between the call and its note, or during a child or a restore, the same command is still refused. [A requeue is not](own-removal-refuses-a-requeue.md).

**Test.** `tests/bugs/cases/own-removal-refuses-the-same-command`.
