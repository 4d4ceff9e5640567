# `other-output-in-closed-directory-stops-start`

**Showed.** the shell opens a file with `3>` or `1<>`, in a directory that is closed to the job's user, as before `sudo -u USER`. The job does not start. It names the file, and says to move it.

**Cause.** a rollback reaches such a file by its name (`Tracker::was_given`). Only standard output that is opened just to write is held like a pipe's instead.

**Tried.** taking such a file for one without a name. Recoveries and resumes then came out right, but a rollback silently dropped a line that another had appended. By reading, the file would also be left out of the last sync and of the list of outputs.

To hold it like a pipe could give a wrong answer: `flock` on the pipe for `9>lock` would keep nobody out, a seek would fail, and `1<>` could not be read.

**Fix.** Only the ledger takes it for a file without a name, and keeps a descriptor of it (`tracker/unreachable.rs`). So every checkpoint has it even once the job has closed it, others' bytes are set aside in the job's directory, and it is synced and listed at the end. `closed-directorys-output-goes-back` tries each of those. A file that the user may not both read and write still stops the start.

**Test.** `tests/bugs/cases/other-output-in-closed-directory-stops-start`.
