# `copy-without-its-seal-passes-for-the-original`

**Found by** a model that read the code while it mended related bugs.

**Showed.** A stopped job's directory is copied, and the copy's seal is lost or emptied. From a login with another state directory, `remove` of the copy deletes the original's checkpoint on the nodes, and `resume` goes on from it unasked.

**Cause.** A seal that could not be read counted as whole.

**Fix.** A directory that has an undo directory and no seal that fits is treated as a copy (`JobDir::may_be_copy`). So is a store's folder that has an identity and no such seal. A live launcher still gives up only at a seal that is shown to be another's.

**Test.** `tests/bugs/cases/copy-without-its-seal-passes-for-the-original`.

**Cost.** An original that has lost its seal needs `--trust-copy` once.
