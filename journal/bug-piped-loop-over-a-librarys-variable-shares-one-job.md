# A library's variable did not tell two piped jobs apart

**Showed.** A command with piped output went on with a stopped job, though a variable that a shared library reads had another value.

**Cause.** The name was looked for only in the command, its program and its scripts.

**Fix.** It is also looked for in every program, library and small file that the job or a child had read by the checkpoint.

**Test.** `tests/bugs/cases/piped-loop-over-a-librarys-variable-shares-one-job`.

**Cost.** A variable that only the C library mentions, such as `LANG`, now refuses such a command too.
