# `others-line-in-an-unwritten-log-loses-the-job`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job opens a shared results file with O_WRONLY and O_APPEND at its start, to write at its end. After a checkpoint, another task appends its line. A worker is killed. The job halts, as its 'inputs are not as they were'. So does resume, even with --keep-new-files, until the other's line is deleted. A plain stop and resume does the same (tried).

**Cause.** A cut takes every open file that has not been written yet for an input, even if it cannot be read.

**Fix.** A restore does not hold such a file to its content, if each of its descriptors is only for writing, appends or is at the start, and has no lock. It must still be there. It is still held if the undo log is lost, or if a forgotten run may have written it.

**Test.** `tests/bugs/cases/others-line-in-an-unwritten-log-loses-the-job`.
