# `rollback-on-a-server-parts-an-output-from-its-script`

**Found by** a model that reviewed the fix for `rollback-on-nfs-loses-a-first-line-in-a-file-that-keeps-its-inode`. No release had it.

**Showed.** A `>` on a server got a new inode although its script wrote on to the old one, so the script's last line was not in the output.

**Cause.** Only the launcher's parent was asked, and another user's descriptors cannot be seen.

**Fix.** The file keeps its inode if any process above has it, if the parent cannot be looked into, or if it is standard error too.

**Test.** `tests/bugs/cases/rollback-on-a-server-parts-an-output-from-its-script`.
