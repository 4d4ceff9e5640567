# `failed-job-disk-makes-the-jobs-rewrite-its-input`

**Found by** a model that tested the promises under disk faults and wrote none of the code.

**Showed.** A program reads `data` and writes it anew. Before the first checkpoint the disk of the job's directory drops out, and is mounted again with no reboot. The same command takes the half-written file for a new input, and gives status 0.

**Cause.** The notes of how the job left each file are not synced, and are believed under one boot. The disk has lost the last, so the job's own later write passes for another's.

**Before the fix.** A sync for each note would be one for each write. Only [the other half](failed-disk-makes-the-jobs-rewrite-its-input.md) is fixed. To end the launcher when a note cannot be written was built. This case then held, but the answer was still wrong if the disk dropped out just after a write. To tell that a disk has been mounted anew is left to try.

**Fix.** After a kill, a rewritten file that is not as the job left it never passes for a new input. The job halts, and says both ways on.

**Test.** `tests/bugs/cases/failed-job-disk-makes-the-jobs-rewrite-its-input`.
