# `exec-of-own-pids-exe-runs-tessellate`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** The program starts a helper copy of itself by fork and execve of /proc/PID/exe. Natively that runs. Here execve succeeds and runs `tessellate` with the helper's arguments. So it does with the child's own pid.

**Cause.** crates/origin/src/process/exec.rs:151 knows only the spelling /proc/self/exe.

**Fix.** `execve` resolves its path as `open` does.

**Test.** `tests/bugs/cases/exec-of-own-pids-exe-runs-tessellate`.
