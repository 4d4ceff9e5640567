# `rollback-on-a-server-cuts-a-redirection-that-the-script-holds`

**Found by** a model that fixed its neighbours.

**Showed.** A job's standard output is on a file server, and was given by a `>`, whether its script holds that too or not. Another machine's first line reaches the server just before a rollback's cut does. It is in no file.

**Cause.** The script would write on to the old inode, and readers would stay with it, so the file keeps that. Its end is copied, and it is cut once it has stood still for 200 ms.

**No fix.** The job is about to write those bytes again, and after `>` a program's write goes over whatever others have appended. `natively-a-redirection-loses-anothers-line` shows Linux alone losing the same line. Each way round costs more: see [the decision](../failures/files-on-servers.md).

**Test.** `tests/bugs/cases/rollback-on-a-server-cuts-a-redirection-that-the-script-holds`.
