# A library's variable did not tell two piped jobs apart

**Showed.** A command with piped output went on with a stopped job, though a variable that a shared library reads had another value.

**Cause.** The name was looked for only in the command, its program and its scripts.

**Fix.** [Any variable that differs](../failures/same-command.md) has the same command refused, but for those of the login and the allocation.

**Test.** `tests/bugs/cases/piped-loop-over-a-librarys-variable-shares-one-job`.

**Cost.** That is so even if the program never reads it. `tessellate resume` goes on.
