# Another's sync hid a child's write error

**Showed.** A device refused a child's blocks, and another process synced the file system before the job did. The job gave 0.

**Cause.** The kernel tells a new descriptor only of errors that nobody has heard of.

**Fix.** [A directory is opened before the child starts](late-write-error-of-a-child-is-unheard.md).

**Test.** `tests/bugs/cases/others-sync-hides-a-childs-write-error`.

**Cost.** A file system that the job uses cannot be unmounted between a child's start and the next checkpoint, unless it was mounted after the job began.
