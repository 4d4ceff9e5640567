# A private mapping missed writes when many nodes read it

**Showed.** On six nodes, threads read old bytes after `pwrite` had returned, within the first few dozen writes.

**Cause.** Old pages are dropped in two rounds, the first for owners and the second for copies. But sharers supply each other, so an old copy could pass from a
node that was late to one that had finished. Reading also found that a thread which had fetched the old file could fill nearby pages after the drop,
if another thread had meanwhile filled the page that it had pinned.

**Fix.** From a node's first round to the end of its second, it passes requests for copies on to their owners. And a round waits for every pin that it first finds in an extent.

**Test.** `tests/bugs/cases/private-mapping-misses-writes-among-many-readers`.

**Cost.** Owners supply all readers while a private mapping's pages are being dropped.
