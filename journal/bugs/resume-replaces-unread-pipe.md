# A resume took /dev/null for an unread pipe

**Showed.** A job that had not yet read its piped input was resumed with `/dev/null`, found no input, and exited 0.

**Cause.** Any descriptor with the same number was accepted.

**Fix.** Only a pipe, a socket or a file can take a pipe's place, and never a standby's. Without one the job goes on, and halts when the program first reads or waits for that input, or hands it to a child.

**Test.** `tests/bugs/cases/resume-replaces-unread-pipe`.

**Cost.** That halt. The data was in the lost pipeline, so nothing else is right; the checkpoint is kept.
