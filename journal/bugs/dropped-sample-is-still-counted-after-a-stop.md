# `dropped-sample-is-still-counted-after-a-stop`

**Found by** a model that tested reruns of scripts and wrote none of them.

**Showed.** A script does `rm -rf work; mkdir work`, and copies its samples there. The program removes each that it has read, and is stopped. The script is given again without that sample. The job goes on, and still counts it.

**Cause.** A name that is absent is as the job left it, whichever directory it is absent from.

**Before the fix.** [A fresh start](dropped-sample-comes-back-in-a-new-directory.md) is refused for a new directory. With a checkpoint, a copy of the job's tree looks the same, and must go on. That refusal was built. This case then held, but a job whose directory had only been copied by `cp -a` was refused too.

**Fix.** By [the rule](../failures/all-as-it-was.md), an input that the job has used up must be back, or its directory must have the time of change that the checkpoint saved.

**Test.** `tests/bugs/cases/dropped-sample-is-still-counted-after-a-stop`.
