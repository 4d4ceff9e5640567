# `removed-segment-takes-the-mapping-in-its-place`

**Found by** a model that tested the first fixes of segments and wrote none of them.

**Showed.** a program lets go of a segment by `munmap` or `shmdt`, maps its own table there with MAP_FIXED, and then removes the segment. IPC_RMID unmaps the table. The next `mmap` gets its addresses, so the program reads 9 where it stored 8, with status 0 and no warning. Without that `mmap` it gets SIGSEGV. The `munmap` form is a regression of 4227af23. The `shmdt` form is older.

**Cause.** `change` (linux/src/memory/segments.rs:205) unmaps the addresses of a segment that has gone, whatever is there now. `note_unmapped` (tasks/src/segments.rs) now brings the count to 0, so `munmap` leads there too. Read, and it fits the control.

**Fix.** When a segment goes, only the regions that are marked as a segment are unmapped.

**Cost.** A segment from a checkpoint of 0.2.0 that is not attached or detached again has no mark, and stays mapped.

**Test.** `tests/bugs/cases/removed-segment-takes-the-mapping-in-its-place`.
