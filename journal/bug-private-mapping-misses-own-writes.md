# A private mapping missed the program's own writes

**Showed.** A read-only private mapping went on showing the old bytes after `pwrite` and `write`.

**Cause.** Only a change to a file that was mapped shared was handed back to the node, to bring the mappings up to date.

**Fix.** So is a change to a file whose private mappings have never been writable, and their pages are dropped. Once one has been, we cannot tell
which pages the program has stored to, and they all stay: POSIX requires that of those that it has, and allows it of the rest.

**Test.** `tests/bugs/cases/private-mapping-misses-own-writes`.

**Cost.** Each write to a file that is mapped so lists every node's mappings.
