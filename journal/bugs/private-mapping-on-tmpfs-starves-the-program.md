# A private mapping on tmpfs starved the program

**Showed.** Over a slow link, a program stood still for good once a file that it had mapped privately, and had open to write, was changed.

**Cause.** On tmpfs and overlayfs such a file's times cannot show a store, so its copies are dropped at every look. That took longer than the 20 ms between looks.

**Fix.** The periodic looks pause during a dropping, and then for three times as long as it took. Each pause is 2 s at most. Calls that may tell of another process's work still look at once.

**Test.** `tests/bugs/cases/private-mapping-on-tmpfs-starves-the-program`.
