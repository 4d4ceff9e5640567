# child-makes-name-of-launchers-descriptor

**Showed.** A command made the name `/proc/$PPID/fd/N` for itself, with a high N, and opened one of the launcher's files.

**Cause.** The program's pid is the launcher's.

**Fix.** The tracer makes any call on such a name fail with `ENOENT`, and a warning names it. Commands that are not traced are open as `untraced-child-finds-launchers-descriptor`.

**Test.** `tests/bugs/cases/child-makes-name-of-launchers-descriptor`.
