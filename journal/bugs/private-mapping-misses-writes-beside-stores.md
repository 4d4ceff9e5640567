# A private mapping missed writes to pages that were never stored to

**Showed.** A program stored to some pages of a private mapping and wrote to its file. Other pages kept their old bytes. So, now and then, did a mapping
that was only read, if threads were storing to the memory just below it.

**Cause.** Pages were fetched for writing on a guess, by a fault or by running ahead. They were then no longer *clean*, and [only clean ones are
dropped](private-mapping-misses-own-writes.md).

**Fix.** In a private mapping of a file, only the page that is stored to is fetched for writing, or one that is known to be fought over. Running ahead
fetches nothing for writing there, or where the node has yet to learn what is mapped.

**Test.** `tests/bugs/cases/private-mapping-misses-writes-beside-stores`.

**Cost.** Every page of such a mapping, a program's initialized data included, takes a fault of its own at a node's first store.
