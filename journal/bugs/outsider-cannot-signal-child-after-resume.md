# `outsider-cannot-signal-child-after-resume`

**Showed.** a job with a forked child is stopped and resumed. No process has the child's pid then, so only the job and its traced commands can signal it.

**Cause.** a new launcher cannot have the old pid for the child's placeholder (crates/origin/src/process/placeholder).

**Tried.** a traced command's `kill` is taken and delivered. For others no fix is possible: to choose a pid takes privilege, and on another machine it may be taken.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/outsider-cannot-signal-child-after-resume`.
