# `driver-that-reads-its-own-file-makes-its-marker`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A Python script ignores its run's status, makes its marker, and then reads a file that a later command has made. The run stops. The next submission skips the run, and gives 0 with 30 of 60 lines.

**Cause.** No command of a rehearsal makes its file, so the copy fails. It is taken for an engine.

**While it was open.** Holding a program whose copy has failed after a guess was built. This case then held, but a Python script was ended that copies a note, reads it, and only then looks at the status and tries again. Both copies die at the same place, before anything shows which of the two they are.

**Fix.** Now [an unfinished run never returns to its script](../operating/ending-a-script.md), so the script takes no next step.

**Test.** `tests/bugs/cases/driver-that-reads-its-own-file-makes-its-marker`.
