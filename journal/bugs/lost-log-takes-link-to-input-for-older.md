# lost-log-takes-link-to-input-for-older

**Showed.** Without the undo log, `resume` called a link that the job had made to an input "older", and the program failed to make it again.

**Cause.** It judged the inode, which is older, and not the name.

**Fix.** A name is new if the checkpoint's list of the working directory lacks it, or it is in a new directory. It may be removed if an older name still leads to the
file. Where that is not known, it is still called older.

**Test.** `tests/bugs/cases/lost-log-takes-link-to-input-for-older`.
