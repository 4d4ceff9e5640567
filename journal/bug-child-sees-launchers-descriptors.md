# child-sees-launchers-descriptors

**Showed.** A command that was given `/proc/PID/fd/N` opened one of the launcher's own files.

**Cause.** The program's pid is the launcher's.

**Fix.** The launcher fills its low numbers with blanks that cannot be opened, so the command fails. Such a name in a command's arguments or environment gets a warning. Higher numbers still lead astray: `child-sees-launchers-high-descriptors` is open. To give the program another pid would part it from the `$!` of its script.

**Test.** `tests/bugs/cases/child-sees-launchers-descriptors`.

**Cost.** Up to 1,024 descriptors, and at most a sixteenth of the limit.
