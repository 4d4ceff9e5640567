# `reused-number-passes-for-a-rotated-log`

**Found by** a model that tested the promises under disk faults and wrote none of the code.

**Showed.** on a network file system a job appends to a.tsv, and is stopped with only its header there. Somebody deletes that half-made file, and another sample's run writes b.tsv, with the same header, to which the server gives the freed inode number. `resume` takes b.tsv for a.tsv, rotated. It gives 0 and no warning. a.tsv never comes back, and its rows are in b.tsv. By reading, any file will do if a.tsv was empty at the checkpoint.

**Cause.** `rotated_to` (rollback/src/restore/rotated.rs:68) goes by `are_of`, which takes the number alone where there is no time of birth, and by the bytes in front. Read, and the control confirms it.

**Fix.** The file must also have the old one's time of birth or of modification, or the job must have held it open. Otherwise the job halts (`restore/rotated.rs`).

**Cost.** That halt, on NFS, for a log that was written after the checkpoint and then rotated. `resume --keep-new-files` follows it.

**Test.** `tests/bugs/cases/reused-number-passes-for-a-rotated-log`.
