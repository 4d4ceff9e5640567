# An overwritten library was half old and half new

**Showed.** Another process wrote over a library that the job had loaded. The job kept the pages that it had read, took the others from the new file, and gave status 0.

**Cause.** Code, and what is under `/usr/lib`, is not watched for changes, and the pages that have been read from it are kept.

**Fix.** The origin keeps a hash of each piece that it reads from such a file for a private mapping (`mapped/served.rs`), and checkpoints hold them. If at a later read the file's
size or times have changed, it compares all of the pieces, and halts the job if one differs. A job that needs no further page goes on with the old library, as if the new one had been renamed into place.

A library may be rewritten between `dlclose` and `dlopen`. A file that the job itself writes is not checked.

**Limits.** The job halts where Linux would have shown the new bytes.

**Test.** `tests/bugs/cases/overwritten-library-is-half-old`.

**Cost.** Each piece is hashed once, and once more after a recovery. It takes some 40 bytes in a checkpoint, whose layout has changed.
