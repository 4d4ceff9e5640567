# `named-file-that-is-standard-error-gets-lines-twice`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** The program opens `log` by name and appends its result. Its standard error goes to that file too. A worker is killed. The result is there twice, with status 0.

**Cause.** crates/origin/src/files/guard.rs:166 goes by the inode, so no descriptor of that file is tracked. Read; the outcome fits it.

**Fix.** As for [standard error itself](results-on-standard-error-come-twice.md): the notes go by the inode, so they have every descriptor's writes.

**Test.** `tests/bugs/cases/named-file-that-is-standard-error-gets-lines-twice`.
