# A private mapping missed writes beside a writable one

**Showed.** A read-only private mapping kept its old bytes after the program's own `pwrite`, if the file also had a writable private mapping.

**Cause.** Only clean pages can then be dropped, and a page that was filled while it was read-only was not clean.

**Fix.** Every page of a private mapping of a file now starts clean. Nothing depends on when rights change, so the race that undid an earlier fix cannot arise.
The case checks that too.

**Test.** `tests/bugs/cases/private-mapping-misses-writes-beside-a-writable-one`.

**Cost.** Such pages, except those of code, can be evicted, and are read from their files again after a restore.
