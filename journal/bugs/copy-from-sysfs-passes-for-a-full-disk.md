# `copy-from-sysfs-passes-for-a-full-disk`

**Found by** a model that wrote none of the code, trying [the rule for a child's room](child-that-clears-up-hides-its-full-quota.md).

**Showed.** A child copied a file of `/sys` with `sendfile`, and the job halted for lack of room on an empty disk.

**Cause.** Such a file claims 4,096 bytes, so the copy seemed to have been cut short.

**Fix.** A result of 0 is the source's end, and a length in sysfs is not believed.

**Test.** `tests/bugs/cases/copy-from-sysfs-passes-for-a-full-disk`.
