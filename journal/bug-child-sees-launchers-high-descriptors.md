# child-sees-launchers-high-descriptors

**Showed.** A command was given `/proc/PID/fd/N` with a high N, and opened one of the launcher's own files. There was only a warning.

**Cause.** The program's pid is the launcher's, whose own descriptors must have some number.

**Fix.** Only the fallback: if a command's arguments or environment hold such a name, the job halts before the command starts, and says what to do. That name could never have led to the right file.
A command that makes the name for itself is not seen: `child-makes-name-of-launchers-descriptor` is open.

**Test.** `tests/bugs/cases/child-sees-launchers-high-descriptors`, which now accepts that halt.
