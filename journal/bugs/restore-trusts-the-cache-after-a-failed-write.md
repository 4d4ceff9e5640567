# A restore trusted the cache after its own write had failed

**Showed.** A local disk refused what a restore wrote, so it halted. The next resume gave 0, with the output not on the disk.

**Cause.** Linux keeps such pages in the cache as if they had been written, so the file seemed right.

**Fix.** A restore whose sync fails drops the file from the cache. A file that then cannot be read gets a new inode.

**Test.** `tests/bugs/cases/restore-trusts-the-cache-after-a-failed-write`.
