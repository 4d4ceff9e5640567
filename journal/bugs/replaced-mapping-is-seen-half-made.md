# Other threads saw a replaced mapping half made

**Showed.** A thread read zeroes from a table that another replaced with `mremap(MREMAP_FIXED)`, and died of SIGSEGV when a shared file was mapped
over itself.

**Cause.** Both take several steps here: map and then copy, or make read-only, save and then map. Other threads could use the addresses in between.

**Fix.** The process's other threads are stopped meanwhile, as for a fork. So they are for `MREMAP_DONTUNMAP`, where a store could fall between the
copy and the discard.

**Test.** `tests/bugs/cases/replaced-mapping-is-seen-half-made`.

**Cost.** Those calls pause every thread, and send a message to every node.
