# daemon-with-piped-input-keeps-job-from-ending

**Showed.** With an open pipe for standard input, a job did not end while a program that it had left behind lived.

**Cause.** Only the launcher could feed that program's input, so it waited in case that would be read.

**Fix.** The wait [has a limit](started-program-outlives-the-job.md), after which the program is killed. Until then it is fed, and only what it has read is taken from the real pipe.

**Test.** `tests/bugs/cases/daemon-with-piped-input-keeps-job-from-ending`.
