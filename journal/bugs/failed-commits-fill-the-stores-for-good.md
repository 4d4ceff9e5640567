# Failed commits filled the stores for good

**Showed.** While the record could not be written, each attempt was kept whole. The disks filled, and no checkpoint succeeded afterwards.

**Cause.** A mark may point to an attempt that failed at its last step, so only a commit frees it.

**Fix.** After such a failure, no checkpoint is begun until the record has been rewritten.

**Test.** `tests/bugs/cases/failed-commits-fill-the-stores-for-good`.
