# Held output turned to zeroes on NFS

**Showed.** The server refused part of the spool, and zeroes went down the pipe in its place.

**Cause.** The spool was read back without a sync, which is the only way to hear of that.

**Fix.** It is a `disk::Scratch`, which syncs before a read and fails for good after an error. The bytes are gone, so the job halts.

**Test.** `tests/bugs/cases/held-output-turns-to-zeroes-on-nfs`.
