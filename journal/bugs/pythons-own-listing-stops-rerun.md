# Python's search for modules would have stopped the same command

**Showed.** Once every listing counted, any new file beside a Python script refused the same command.

**Cause.** Python lists that directory at its start.

**Fix.** The refusal stays, since [nothing shows which names of a listing a program has used](../failures/same-command.md). It names the file and `tessellate resume`, which goes on. So does a requeue.

**Test.** `tests/bugs/cases/pythons-own-listing-stops-rerun`.
