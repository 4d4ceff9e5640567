# `old-data-disk-undoes-a-confirmed-move`

**Found by** a model that tested the promises under disk faults and wrote none of the code.

**Showed.** a job renames the directory `incoming` to `batch`, and is stopped after a confirmed checkpoint. Its data is then restored from a backup that is older than the job. `resume` should make the move again, or halt. It makes an empty `batch`, warns that batch/reads "has gone", and ends with 0. The file is still in `incoming`, and the program, which now adds a trailer to it, leaves a result that has only the trailer.

**Cause.** rollback/src/restore/others.rs:582 takes any moved file that is missing for one that others have collected, even if its old name is back. `old-data-disk-undoes-a-confirmed-rename` mended only a rename over a file. Read, and the outcome fits.

**Fix.** A new launcher halts if such a file is missing, and one of its length and time is back at the name that the job had freed (`back_at_first_name`).

**Cost.** That halt. `resume --keep-new-files` goes on without the file.

**Test.** `tests/bugs/cases/old-data-disk-undoes-a-confirmed-move`.
