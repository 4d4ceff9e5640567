# A deleted file could not be restored on FUSE

**Showed.** A checkpoint of a program that held a deleted file could not be gone on from.

**Cause.** The new file was held only by an `O_PATH` descriptor, of which the server knows nothing.

**Fix.** It is held by a real one.

**Test.** `tests/bugs/cases/deleted-file-cannot-be-restored-on-fuse`.
