# A copy-up stopped a recovery on overlayfs

**Showed.** A file of the lower layer with two names was linked and written. The recovery halted with "it has changed".

**Cause.** The link gave the file another inode, which was taken for another file.

**Fix.** After a call that moves or alters a file, its name is looked at again, and the new inode gets the old key.

**Test.** `tests/bugs/cases/copy-up-stops-recovery-on-overlayfs`.
