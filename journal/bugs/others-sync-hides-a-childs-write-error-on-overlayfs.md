# `others-sync-hides-a-childs-write-error-on-overlayfs`

**Found by** the model that fixed `overlay-hides-a-failed-write`.

**Showed.** A child's write to overlayfs failed, and another process synced that very file before the job did. The status was 0.

**Cause.** Only a description that was open before the other's sync still hears of the failure. We hear of a child's name before it has a file, and the file system below is out of a container's reach.

**No known fix.** A descriptor for each file would keep deleted files' room, run out, and release the program's locks as it closed. It would still come too late for a quick failure. A script that syncs its own output is deceived in the same way: `natively-overlayfs-forgets-a-failed-write`.

**Test.** `tests/bugs/cases/others-sync-hides-a-childs-write-error-on-overlayfs`.
