# A rerun ignored a named pipe

**Showed.** A job had read its input from a named pipe. The same command went on, whatever that pipe would carry now.

**Cause.** Only the pipes that the launcher was given were remembered.

**Fix.** So is a named pipe that the job or a child opens to read, unless they made it.

**Test.** `tests/bugs/cases/rerun-ignores-a-named-pipe`.

**Cost.** The same command is then refused, as for any pipe. `tessellate resume` and a requeue go on.
