# A copied mapping missed stores that altered no time

**Showed.** Another process stored to a large mapped file, and the program went on seeing the old bytes.

**Cause.** Linux alters a file's time only at the first store to a page that is clean, and on tmpfs not always then.

**Fix.** While `/proc` shows that another process has the file mapped to write, it counts as [changed](bug-copied-mapping-misses-other-processes-stores.md) at
every look.

**Test.** `tests/bugs/cases/copied-mapping-misses-stores-that-alter-no-time`.

**Cost.** A search of `/proc` when a data file is mapped shared, for at most a tenth of the time.
