# A rollback past a child deleted an older file from a new directory

**Showed.** Another process moved a file into a directory that the job had just made, and the job moved it out. After `resume --rerun-children` it was gone.

**Cause.** Once a child had run, every such file was taken for the child's.

**Fix.** One that was born before the checkpoint cannot be, and is kept. For newer ones, see [the later fix](rollback-after-a-child-deletes-others-new-file.md).

**Test.** `tests/bugs/cases/rollback-after-a-child-deletes-older-file`.
