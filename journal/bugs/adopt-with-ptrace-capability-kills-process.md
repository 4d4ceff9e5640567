# Adopting with CAP_SYS_PTRACE killed the original

**Showed.** The job was made, but the process was killed where it should have waited for the job.

**Cause.** It opens the launcher's pipe and executable through `/proc`, which Linux forbids while the launcher has a capability that it lacks.

**Fix.** Once the process is frozen and read, `adopt` gives up every capability that the process does not have.

**Test.** `tests/bugs/cases/adopt-with-ptrace-capability-kills-process`.
