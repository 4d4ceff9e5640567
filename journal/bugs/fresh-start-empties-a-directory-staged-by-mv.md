# `fresh-start-empties-a-directory-staged-by-mv`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION since 10ef0cda. A script takes the next batch from a queue by `mv BATCH in`, and the tool renames `in` to `work`. Its launcher is killed before the first checkpoint. The script moves in another batch, which was there all along. The fresh start sets both batches aside, and gives 0 with the answer for no input.

**Cause.** rollback/src/restore/restaged.rs, `leave_restaged_directories`, passes over a directory that was born before the last record. Read, and the control fits.

**Fix.** An older directory stays whole too, if the job has not moved it, has made no directory and has run no command. For the rest, see [the later fix](fresh-start-empties-a-staged-directory-after-a-mkdir-or-a-command.md).

**Test.** `tests/bugs/cases/fresh-start-empties-a-directory-staged-by-mv`.
