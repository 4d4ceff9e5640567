# A loop over a variable shared one job, if its output was piped

**Showed.** `K=21 tessellate run -- job | gzip >out.21` went on from the checkpoint of `K=31`, and got its result.

**Cause.** Only another `>` file showed that the command meant another computation.

**Fix.** With piped output, the same command is refused if one of the user's variables has another value, and its name occurs in the command, the program or a script that the command names.

**Test.** `tests/bugs/cases/piped-loop-over-a-variable-shares-one-job`.

**Cost.** It is a halt, since nothing shows where a pipe leads. `tessellate resume` goes on.
