# `rmdir` failed on NFS over files that we held

**Showed.** A program deleted its closed temporary file, and then could not remove the directory.

**Cause.** The launcher still had the file open, for a save or for a mapping that had gone, so NFS only hid it.

**Fix.** On a file system that may have a server, a save copies aside what it still needs before the file is deleted, or when the program
closes a deleted one. A deletion waits for a hash or a sync of that file. Unmapping such a file always brings a sweep.

**Test.** `tests/bugs/cases/rmdir-fails-on-nfs-over-files-we-hold`.

**Cost.** There, deleting a file during a save takes as long as copying its unsaved blocks, and `munmap` of a file lists the mappings.
