# exec-fails-with-many-descriptors

**Showed.** With 600 files open under `ulimit -n 1024`, `system` gave 127.

**Cause.** The child moved every descriptor above the highest first, and so needed twice as many.

**Fix.** Each is received straight into its place.

**Test.** `tests/bugs/cases/exec-fails-with-many-descriptors`.
