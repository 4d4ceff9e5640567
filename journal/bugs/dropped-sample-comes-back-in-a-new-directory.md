# `dropped-sample-comes-back-in-a-new-directory`

**Found by** a model that tested reruns of scripts and wrote none of them.

**Showed.** A script does `rm -rf work; mkdir work`, and copies its samples there. The program removes each that it has read. The launcher is killed before any checkpoint. The script is given again without that sample. The job "starts afresh", puts it back in the new directory, and counts it, with status 0. So it is after an orderly stop, and if the program edits its samples.

**Cause.** A name that is absent counted as the job had left it, though its directory was a new one.

**Fix.** A fresh start is refused if it would put an input back into a directory that others have made and filled since the last record. That needs a file system with times of birth. With a checkpoint it is [open](dropped-sample-is-still-counted-after-a-stop.md).

**Cost.** That refusal, also in a copy of the job's tree. `resume` goes on.

**Test.** `tests/bugs/cases/dropped-sample-comes-back-in-a-new-directory`.
