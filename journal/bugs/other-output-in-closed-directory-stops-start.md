# `other-output-in-closed-directory-stops-start`

**Showed.** the shell opens a file with `3>` or `1<>`, in a directory that is closed to the job's user, as before `sudo -u USER`. The job does not start. It names the file, and says to move it.

**Cause.** a rollback reaches such a file by its name (`Tracker::was_given`). Only standard output that is opened just to write is held like a pipe's instead.

**Tried.** taking such a file for one without a name. Recoveries and resumes then came out right, but a rollback silently dropped a line that another had appended. By reading, the file would also be left out of the last sync and of the list of outputs. Not starting is safer.

**Open.** To hold such a file like a pipe, as is done for standard output, was weighed and not built. It could give a wrong answer: `flock` on the pipe for `9>lock` would succeed and keep nobody out, a seek would fail, and `1<>` could not be read. A fix is left to try: treat the file as one without a name in the ledger only, set others' bytes aside in the job's directory, and sync and list it at the end by its descriptor. Without that listing, the same command would empty a finished output and give 0.

**Test.** `tests/bugs/cases/other-output-in-closed-directory-stops-start`.
