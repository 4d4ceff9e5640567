# A walk into the job's directory stopped a rerun

**Showed.** After `find .`, `du` or `os.walk` in the working directory, the same command was always refused, for changes in `.tessellate`.

**Cause.** All that the job lists or reads is an input, and so were its own stores and notes.

**Fix.** What launchers keep in a job's directory is no input. The user's files there still are.

**Test.** `tests/bugs/cases/walk-into-the-jobs-directory-stops-rerun`.
