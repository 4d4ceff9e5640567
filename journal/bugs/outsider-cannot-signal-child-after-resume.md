# `outsider-cannot-signal-child-after-resume`

**Showed.** a job with a forked child is stopped and resumed. No process has the child's pid then, so only the job and its traced commands can signal it.

**Cause.** a new launcher cannot have the old pid for the child's placeholder (crates/origin/src/process/placeholder).

**Tried.** a traced command's `kill` is taken and delivered. For others no fix is possible: to choose a pid takes privilege, and on another machine it may be taken.

**Open.** No fix is possible. An outsider's `kill` goes to the kernel, which knows only real pids, so a real process must have the old one. To ask for a pid takes `CAP_CHECKPOINT_RESTORE` in the outsider's namespace. A namespace of our own gives pids that no outsider can use. To go round the pids until it comes up takes up to four million tasks. And on any machine a stranger may have it by then.

**Test.** `tests/bugs/cases/outsider-cannot-signal-child-after-resume`.
