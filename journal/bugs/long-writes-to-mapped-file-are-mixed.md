# Long writes to a mapped file were mixed

**Showed.** Threads added records of 3 MiB to a file that was also mapped. The records were cut up and mixed, and the status was 0.

**Cause.** A write that a mapping must follow was made as separate writes of 1 MiB. That had been so for shared mappings, and
[the fix for private ones](private-mapping-misses-own-writes.md) spread it to those.

**Fix.** The origin hands back the whole range. All the pieces are sent in one turn, and the mappings are then brought up to date from the file.

**Test.** `tests/bugs/cases/long-writes-to-mapped-file-are-mixed`.

**Cost.** Other threads' calls on mapped files wait for the whole write.
