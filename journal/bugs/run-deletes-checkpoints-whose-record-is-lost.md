# `run` deleted the checkpoints of a job whose record was lost

**Showed.** The same command started again on top of the old files, and emptied the stores when it ended.

**Cause.** A directory without a record was taken for an unused one.

**Fix.** `run` and `resume` refuse a directory whose last status tells of an unfinished job with checkpoints, unless the record is that job's. The message names `--from-copies` and `remove`.

**Test.** `tests/bugs/cases/run-deletes-checkpoints-whose-record-is-lost`.
