# `overlay-hides-a-failed-write`

**Found by** a model that checked what the code assumes of other software.

**Showed.** A disk below overlayfs refused a child's output, or the program's closed file. The status was 0.

**Cause.** Neither `syncfs` nor `sync_file_range` on overlayfs asks the file system below for its errors.

**Fix.** The program's file is synced as it is closed, and a child's by its name. See [outside assumptions](../reviews/outside-assumptions.md).

**Test.** `tests/bugs/cases/overlay-hides-a-failed-write`.
