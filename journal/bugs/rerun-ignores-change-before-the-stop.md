# A change to an input before the stop went unnoticed

**Showed.** An input was corrected, or the program rebuilt, while the job ran. The job was stopped, and the same command gave the old answer with status 0.

**Cause.** Each checkpoint took an input as it then was for the one that the job had read, and the stop takes a checkpoint.

**Fix.** The checkpoint also keeps how each input was before others first changed it (`undo/inputs`). The same command is held to that. A recovery and `tessellate resume` are not, since they ask for the job to go on. A change is the job's own if it moved or removed the name, set the times itself, or ran a child that may have made the file. Files given by `<` are noted at the start.

**Test.** `tests/bugs/cases/rerun-ignores-change-before-the-stop`.

**Cost.** The image's format changes. If others change a file that the job has read, a library for instance, the same command is refused, and names `tessellate resume`.
