# A named pipe and held output waited for each other

**Showed.** A reader that took standard output and a named pipe in step stood still for ever.

**Cause.** Output was released only by a checkpoint, and none is taken while a named pipe is open.

**Fix.** No rollback can pass the opening of a named pipe, so from then until the next checkpoint output is released as it comes.

**Test.** `tests/bugs/cases/named-pipe-and-held-output-deadlock`.

**Cost.** If such a job has no checkpoint and its command is run again, the new reader gets the output from its start.
