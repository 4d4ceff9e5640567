# A takeover needed room for the output twice

**Showed.** After the loss of the launcher's machine, output that filled 63% of its disk could not be restored.

**Cause.** The old launcher might wake, so the file needs a new inode, which was built beside the old one.

**Fix.** If there is no room, the checkpoint's blocks are read as a trial, and the old file is removed first.

**Test.** `tests/bugs/cases/takeover-needs-room-for-output-twice`.

**Cost.** If the old launcher is paused on the same machine, that would free nothing, and the job still halts.
