# `long-write-fills-writable-mapping`

**Showed.** a program maps a file shared and writable, and fills it with `write`. It touches one page of the mapping, but is halted as out of memory.

**Cause.** every page that a write covers is brought in and patched (`View::fill` in linux/src/files/mapped.rs), and such pages cannot be evicted.

**Tried.** nothing. To patch only touched pages, the write must stop all other threads: a page that one of them fetched meanwhile would show the new bytes early, and the patch would undo a store over them (`long-write-undoes-later-stores`).

**Fix.** 73f59ecf mended it in passing: a mapping's pages are saved and dropped before each write, so only one write's are ever held. [One long write](one-long-write-fills-writable-mapping.md) still showed the bug.

**Test.** `tests/bugs/cases/long-write-fills-writable-mapping`.
