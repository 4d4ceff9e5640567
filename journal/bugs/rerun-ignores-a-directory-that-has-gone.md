# A rerun ignored a directory that had gone

**Showed.** The same command gave the old count of a directory's files after the whole directory was removed.

**Cause.** Such a listing was passed over, since the job might have moved the directory itself.

**Fix.** The job's own move or removal forgets the listing. Any other directory is missed.

**Test.** `tests/bugs/cases/rerun-ignores-a-directory-that-has-gone`.

**Cost.** The same command is refused then. `tessellate resume` and a requeue go on.
