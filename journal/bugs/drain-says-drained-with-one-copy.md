# `drain` succeeded with only one copy left

**Showed.** A store failed to list itself just as the copies were to be made again. `drain` succeeded, the machine was switched off, and one more
failure lost the checkpoint.

**Cause.** Mending makes as many copies as the stores that answer allow, and `drain` judged by the roll call.

**Fix.** `drain` succeeds only if a survey has found everything on two machines, or says that one machine is all that is left. Otherwise it fails,
says to keep the machine up, and a checkpoint follows.

**Test.** `tests/bugs/cases/drain-says-drained-with-one-copy`.
