# `commands-group-kill-misses-a-child-after-resume`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A forked worker leads a group. The job is stopped and resumed, and then cancels it by system("kill -TERM -PID"). Natively, and with no resume, the worker dies. Here it works on and exits with 0, and nothing warns. By its pid it is reached, and the sender is a traced command, so this is not outsider-cannot-signal-child-after-resume.

**Cause.** crates/origin/src/process/outside.rs (signal_by_old_pid) knows only pids. The signal goes to the real group of that number, which by now is nobody's or a stranger's. Only read; the control fits.

**Fix.** The tracer takes a command's signal for any group that the table knows, and it is sent as the program's would be.

**Test.** `tests/bugs/cases/commands-group-kill-misses-a-child-after-resume`.
