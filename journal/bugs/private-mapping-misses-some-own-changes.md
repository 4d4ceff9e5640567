# A private mapping missed some of the program's own changes

**Showed.** A page that was never stored to kept its old bytes after `pwrite`, and after stores to a shared mapping of the file.

**Cause.** The first is [this bug](private-mapping-misses-writes-beside-a-writable-one.md). And neither a direct store nor a save told private mappings.

**Fix.** A thread whose direct store or save changes a file that is mapped privately too drops those clean pages before it goes on.
`private-mapping-misses-unsaved-stores` is what is left.

**Test.** `tests/bugs/cases/private-mapping-misses-some-own-changes`.

**Cost.** Several more messages for each such store, while the private mapping lasts.
