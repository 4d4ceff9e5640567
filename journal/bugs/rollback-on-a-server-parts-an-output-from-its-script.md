# `rollback-on-a-server-parts-an-output-from-its-script`

**Found by** a model that reviewed the fix for `rollback-on-nfs-loses-a-first-line-in-a-file-that-keeps-its-inode`. No release had it.

**Showed.** A `>` on a server got a new inode although its script wrote on to the old one, so the script's last line was not in the output.

**Cause.** Only the launcher's parent was asked, and another user's descriptors cannot be seen.

**Fix.** [A `>` always keeps its inode](../failures/files-on-servers.md).

**Test.** `tests/bugs/cases/rollback-on-a-server-parts-an-output-from-its-script`.
