# A fatal signal lost the stores to a mapped file

**Showed.** After an `abort` or a SIGTERM, the file lacked all that had been stored through a shared mapping since the last `msync`.

**Cause.** Only a thread that called `exit_group` saved mappings. A fatal signal ended the job at the origin, with no thread taking part.

**Fix.** Once a file has been mapped for writing, the job ends as a separate child does, whatever ends it: all its threads are told to go, and the
last one saves the mappings and only then says that the job has finished.

**Test.** `tests/bugs/cases/mapped-stores-lost-at-fatal-signal`.

**Cost.** Such a job's end waits for every thread to leave its system call.
