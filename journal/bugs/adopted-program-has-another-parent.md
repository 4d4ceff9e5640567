# `adopted-program-has-another-parent`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** after an adoption, getppid() gives the shell in which the operator typed `adopt`, though the real parent still waits for the process. So kill(getppid(), SIGUSR1) strikes the operator's shell and never reaches the parent, and a watchdog on getppid() takes its parent for dead.

**Cause.** tasks/src/host.rs:73, parent_of, gives the launcher's parent. AdoptedProcess has the group and session, but no parent. Only read.

**Fix.** Under the launcher that adopted it, the program's parent is that of the process that stays behind. After a resume it is the launcher's, as for any job.

**Test.** `tests/bugs/cases/adopted-program-has-another-parent`.
