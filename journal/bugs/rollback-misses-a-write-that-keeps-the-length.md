# `rollback-misses-a-write-that-keeps-the-length`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** On a file server, another process corrects a word in the job's growing output. The job writes on, and a worker is killed. The recovery undoes the correction without a word.

**Cause.** There only the length shows others' writes.

**Fix.** The log says when the job first changes bytes that a file had at the cut (`Deed::Overwrote`). Without that record, any block in front that differs is another's, and is set aside whatever the length and times say. In a file that the job locks or has itself overwritten since the cut, such a write can still hide.

**Cost.** One more synced record between two checkpoints for each file that the job overwrites.

**Test.** `tests/bugs/cases/rollback-misses-a-write-that-keeps-the-length`.
