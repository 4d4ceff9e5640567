# `--from-copies` trusted a disk that was rolled back

**Showed.** With one node away, another back from a snapshot and the state directory lost, it went on from an older checkpoint than the last that was confirmed.

**Cause.** It did with a majority of the nodes, and the only one of those that had heard of the later checkpoint had forgotten it.

**Fix.** `--from-copies` [needs every store](../failures/without-the-undo-log.md#rebuilding-the-record), or `--trust-copy`.

**Test.** `tests/bugs/cases/from-copies-trusts-a-rolled-back-disk`.
