# damaged-spare-log-halts-without-a-remedy

**Showed.** With the undo log lost and its spare damaged, every `resume` halted with "the undo log is damaged". No such log was in the job's directory.

**Cause.** The errors of reading the spare did not say that they were of the spare.

**Fix.** They name it, and say that the job can go on once it is removed.

**Test.** `tests/bugs/cases/damaged-spare-log-halts-without-a-remedy`.
