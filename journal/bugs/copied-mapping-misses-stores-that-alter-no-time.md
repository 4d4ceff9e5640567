# A copied mapping missed stores that altered no time

**Showed.** Another process stored to a large mapped file, and the program went on seeing the old bytes.

**Cause.** Linux alters a file's time only at the first store to a page that is clean, and on tmpfs not always then.

**Fix.** Unless [the kernel vouches](copied-mapping-misses-unseen-processes-stores.md) for the file's times, its pages are compared.

**Test.** `tests/bugs/cases/copied-mapping-misses-stores-that-alter-no-time`.
