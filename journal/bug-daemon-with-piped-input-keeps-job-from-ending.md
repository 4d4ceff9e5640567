# daemon-with-piped-input-keeps-job-from-ending

**Showed.** With an open pipe for standard input, a job did not end while a program that it had left behind lived.

**Cause.** Only the launcher could feed that program's input, so it waited in case that would be read.

**Fix.** A relay process goes on feeding it, and takes from the real pipe only what has been read. The launcher still waits if the input is neither a pipe nor a stream socket, or if part of it is only in the spool after a rollback.

**Test.** `tests/bugs/cases/daemon-with-piped-input-keeps-job-from-ending`.
