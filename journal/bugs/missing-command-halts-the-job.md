# `missing-command-halts-the-job`

**Found by** the conformance guests, when they first ran after a resume and an adoption.

**Showed.** In 3 of 624 runs, a child whose `execve` had failed halted the job: "two of the job's have that pid".

**Cause.** Its placeholder was traced by then, and ends itself by `kill`. That passed for a command's signal to a child that had lost its pid. A first guess, that a command had signalled itself too early, closed another gap and left this one.

**Fix.** A placeholder's signals are left to the kernel.

**Test.** `tests/bugs/cases/missing-command-halts-the-job`.
