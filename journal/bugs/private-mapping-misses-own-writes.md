# A private mapping missed the program's own writes

**Showed.** A read-only private mapping went on showing the old bytes after `pwrite` and `write`.

**Cause.** Only a change to a file that was mapped shared was handed back to the node, to bring the mappings up to date.

**Fix.** So is a change to any mapped file. If its private mappings have never been writable, their pages are dropped. Otherwise only *clean* pages
are, and a writable private mapping is now filled without the right to write, so that its pages start clean. That loses no store, but is not exact: a
page that was filled while it was read-only, moved by `mremap` or being fetched at that moment keeps its old bytes, as POSIX allows.

**Test.** `tests/bugs/cases/private-mapping-misses-own-writes`, and `tests/guests/map_file_saved.c`.

**Cost.** Each write to a file that is mapped lists every node's mappings. The first store to a page of a private mapping may take one more fault.
