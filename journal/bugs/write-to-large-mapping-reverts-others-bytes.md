# A write to a large mapped file undid another process's bytes

**Showed.** A program had read 12 MiB through a shared mapping. Its `pwrite` of one byte put back the old value of another, which another process had changed.

**Cause.** With only a hash for [a baseline](shared-mapping-reverts-others-writes.md), the save after the write took every difference from the file for the
program's own.

**Fix.** The save before the write keeps a copy of each page in which another process has changed something, until the save after it.

**Test.** `tests/bugs/cases/write-to-large-mapping-reverts-others-bytes`.
