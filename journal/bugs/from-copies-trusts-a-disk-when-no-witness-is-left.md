# `--from-copies` trusted a disk when no witness was left

**Showed.** As [from-copies-trusts-a-rolled-back-disk](from-copies-trusts-a-rolled-back-disk.md), where the working directory has no extended attribute either.

**Cause.** It did with a majority of the nodes, and the only one of those that had heard of the later checkpoint had forgotten it.

**Fix.** `--from-copies` [needs every store](../failures/without-the-undo-log.md#rebuilding-the-record), or `--trust-copy`.

**Test.** `tests/bugs/cases/from-copies-trusts-a-disk-when-no-witness-is-left`.
