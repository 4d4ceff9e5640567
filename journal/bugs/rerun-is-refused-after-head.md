# After `| head`, the same command was refused

**Showed.** The second `tessellate run -- seq 100000 | head -1` halted with 125.

**Cause.** The job is kept so that `resume` can give the rest of its output, and so it counted as unfinished.

**Fix.** The record says that the program had ended and that its reader left part way, with no signal to the job. The same command then starts afresh,
as it does after any other end, and says so. Until then `resume` still gives the rest.

**Test.** `tests/bugs/cases/rerun-is-refused-after-head`.

**Cost.** That rest is dropped, also if the reader had failed. The new run writes all of it again. The record has a new field.
