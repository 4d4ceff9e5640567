# A stop emptied a named pipe that others write to

**Showed.** The pipe's reader was started again, and did not get others' lines that had been waiting when the job stopped.

**Cause.** To see what a dead reader had left, we read it.

**Fix.** It is copied with `tee`, and taken out only if it is all ours. If it cannot be seen, `resume` asks for the count.

**Test.** `tests/bugs/cases/stop-empties-a-shared-named-pipe`.
