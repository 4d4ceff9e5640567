# `resume-parts-a-deleted-file-from-another-machines-reader`

**Found by** a model that fixed its neighbours.

**Showed.** A process on another machine reads a file on a server, which the job has deleted. After a stop and a resume the job has a copy, and the reader never gets its later lines.

**Cause.** Nothing shows that reader. A lease speaks for one machine, and tells nothing if the job has the file mapped or open twice. For the same reason no way is kept to a file on a server that the job has closed: its hidden name would keep its directory from going.

**No fix.** Natively the same signal ends the program, a second run makes a new file, and the reader gets the same lines. `natively-a-second-run-parts-a-deleted-file-from-its-reader` shows that. To halt would stop each job that has a scratch file on a server.

**Test.** `tests/bugs/cases/resume-parts-a-deleted-file-from-another-machines-reader`.
