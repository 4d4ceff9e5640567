# `mapped-store-leaves-the-files-time`

**Found by** a model that tested memory and calls and wrote none of it.

**Showed.** A program builds an index again in place, through a shared mapping, with the same bytes as before, and calls msync. On Linux the file is then new. Here it keeps its old time, so whatever compares it with its input's still takes it for out of date.

**Cause.** crates/origin/src/files/mapped/calls.rs `write_mapped` writes only bytes that differ, on purpose, since it cannot tell a page that was read from one that was stored to. Read, and the control agrees.

**Open.** No code has been tried. To touch the file whenever a page is saved that was taken for writing is wrong the other way: a recovery loads every such page for writing, so a file that was only read would seem new. A checkpoint would have to say which pages were stored to.

**Test.** `tests/bugs/cases/mapped-store-leaves-the-files-time`.
