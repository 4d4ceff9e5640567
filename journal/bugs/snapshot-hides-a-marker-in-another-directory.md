# `snapshot-hides-a-marker-in-another-directory`

**Found by** a model that fixed its neighbours, and listed it with no case.

**Showed.** A job reads a note, if there is one, in an older directory on another file system, and later writes that note. Its own directory and its witnesses go back to a snapshot. It reads the forgotten run's note, and ends with status 0.

**Cause.** With no witness, only the working directory and the job's own are searched for a forgotten run's names.

**Before the fix.** The snapshot has every record of ours, so the note is the very file that an input would be, had the user staged it there during the stop. That must go on. A halt at each read of a file from that time was built. This case then held, but a sound job halted too, over an input that its user had written during the stop.

**Fix.** With no witness, to read a file from the time of the stop halts the job, as to write it did.

**Test.** `tests/bugs/cases/snapshot-hides-a-marker-in-another-directory`.
