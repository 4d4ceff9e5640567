# `signal-for-a-childs-old-pid-hits-a-command`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A program forks a helper. After a stop and a resume, a command starts a task, which gets the helper's old pid, as is likely in a new container. The command then sends the helper SIGTERM. The task dies in its place, the helper lives, and the status is 0 with no warning.

**Cause.** Nothing holds the old pid after a resume, and `is_real` (crates/origin/src/process/placeholder/keeping.rs:83) guesses that the newer process is meant. Read, and the control confirms it.

**Fix.** If a traced command signals a pid that two of the job's processes have, the signal goes to neither, and the job halts.

**Cost.** That halt. To keep a command's fork from getting such a pid was not tried.

**Test.** `tests/bugs/cases/signal-for-a-childs-old-pid-hits-a-command`.
