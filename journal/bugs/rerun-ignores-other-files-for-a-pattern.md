# Other files for a pattern went unnoticed

**Showed.** A program was given `'samples/*.fq'`. A sample was added or taken out after the stop, and the same command gave the old answer.

**Cause.** A pattern named no directory, and a listing was compared only for additions.

**Fix.** A pattern names the directory before its first wildcard. A name that has gone counts too, unless the job has removed it or had already read it.

**Test.** `tests/bugs/cases/rerun-ignores-other-files-for-a-pattern`.

**Cost.** One more reason to refuse the same command. `tessellate resume` goes on.
