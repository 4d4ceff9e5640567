# A private mapping missed writes while it was being read

**Showed.** A writable private mapping kept its old bytes after `pwrite`, if another thread was fetching the page.

**Cause.** Nodes dropped only those clean pages and copies that nobody was using at that moment.

**Fix.** A node now answers only once it has caught each page unused. [Many readers](private-mapping-misses-writes-among-many-readers.md) needed more.

**Test.** `tests/bugs/cases/private-mapping-misses-writes-while-it-is-read`.
