# Held output turned to zeroes on NFS

**Showed.** The server refused part of the spool, and zeroes went down the pipe in its place.

**Cause.** The spool was read back without asking whether its writes had arrived.

**Fix.** Where a file system can refuse a write late, the spool keeps its bytes in memory until a sync has succeeded, and the program waits for room.

**Test.** `tests/bugs/cases/held-output-turns-to-zeroes-on-nfs`.
