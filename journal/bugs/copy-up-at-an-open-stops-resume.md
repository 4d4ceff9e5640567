# copy-up-at-an-open-stops-resume

**Showed.** On overlayfs, a failed `link` or `rename` touched a file of the lower layer with two names, and the program then wrote it. A rollback halted with "it is missing".

**Cause.** Opening it to write gave it another inode. The log had the name lead to the old one, and the write go to another file.

**Fix.** The inode is compared before and after such an open, and the new one gets the old key, as [after other calls](copy-up-stops-recovery-on-overlayfs.md).

**Test.** `tests/bugs/cases/copy-up-at-an-open-stops-resume`.

**Cost.** Two more system calls for each file that is opened to write and not made.
