# A file below a wildcard was not missed

**Showed.** One of `samples/*/reads.fq` was removed, and the same command gave the answer for the old set.

**Cause.** The program found it with `stat`, and only listings and opened files were kept.

**Fix.** A file that the job has found, below the working directory or one that its command names, must still be there.

**Test.** `tests/bugs/cases/rerun-ignores-files-below-a-wildcard`.
