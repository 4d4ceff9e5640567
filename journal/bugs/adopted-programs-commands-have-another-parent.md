# `adopted-programs-commands-have-another-parent`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** An adopted program runs a command that prints `$PPID`. That is not the program's own pid.

**Cause.** The command's real parent is the launcher.

**Fix.** The tracer answers `getppid` with the program's pid for as long as the proxy holds that, and leads paths under `/proc/PID` to the launcher's, where the program's files are.

**Cost.** A command that is not traced, and any after a resume, still finds the launcher's pid, by which it reaches the program. The program's own may be a stranger's by then, and [cannot be had again](outsider-cannot-signal-child-after-resume.md).

**Test.** `tests/bugs/cases/adopted-programs-commands-have-another-parent`.
