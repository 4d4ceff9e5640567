# Private stores outlived a collapse of their file

**Showed.** After `FALLOC_FL_COLLAPSE_RANGE` or `FALLOC_FL_INSERT_RANGE`, a private mapping kept its stores to the bytes that had moved. On ext4 it loses them. On XFS it keeps them.

**Cause.** Only a truncation took private stores away.

**Fix.** These calls do too, if the file is on ext4.

**Test.** `tests/bugs/cases/private-stores-outlive-a-collapse`.
