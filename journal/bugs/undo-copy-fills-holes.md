# The undo copy filled a file's holes

**Showed.** Writing one byte to a sparse file filled the disk, and halted the job.

**Cause.** The copy, and the restore from it, wrote every byte.

**Fix.** Both skip holes and blocks of zeroes, as checkpoints do.

**Test.** `tests/bugs/cases/undo-copy-fills-holes`.
