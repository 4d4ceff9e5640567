# A rollback missed unusual names

**Showed.** A file was not rolled back if its path was too long, or if it was written after losing one of two names. Through a bind mount,
one was deleted.

**Cause.** The first two had no name in the log. The third had two, each with a first record.

**Fix.** A file with names that we do not know is kept by a link, and put back through that; where it cannot be linked, the job halts. Each
directory is logged by the first path that the job used for it.

**Test.** `tests/bugs/cases/rollback-misses-unusual-names`.

**Cost.** One more look at the directory for each change of a name.
