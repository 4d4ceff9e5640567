# A mirror that had been cleaned held no usable copy

**Showed.** `/var/tmp` was emptied under a running job. Later checkpoints were committed, but `--from-copies` refused the mirrors that held them.

**Cause.** The daemon made its directory again, but not the file with its identity. The next daemon made up another, which the record does not name.

**Fix.** The identity is written again with a mark, if it is missing. [Each job now keeps its own](cleaned-mirror-is-renamed-by-another-job.md).

**Test.** `tests/bugs/cases/cleaned-mirror-holds-no-usable-copy`.
