# `copied-attribute-halts-a-recovery`

**Found by** a model that tested the fixes to processes and wrote none of them.

**Showed.** Python's `shutil.copy2` copies a file with Samba's `security.NTACL`. The loss of a node halted the job, and `resume` was refused.

**Cause.** The fix for `moved-file-loses-its-attributes` logged any call on an attribute that no checkpoint holds as irreversible, even on a file that the rollback would delete.

**Fix.** Such a call is not irreversible if the job has made the file or directory since the last cut, if it would change nothing, or if it needs a capability and we have none.

**Cost.** A real change to such an attribute of an older file still halts a rollback, until the checkpoint that it hastens.

**Test.** `tests/bugs/cases/copied-attribute-halts-a-recovery`.
