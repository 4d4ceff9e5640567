# `resume-blanks-another-runs-standard-error`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A job with `2>err` loses its launcher. Another run of the program, here a native one, is given `2>err` too, and finishes. Then the first job is resumed, with another standard error. Lines of the finished run are overwritten with spaces, with no warning and no copy. Before 0af4f7d7 they stayed. It needs the same bytes at the same place, as a banner or a stage's name has.

**Cause.** crates/streams/src/errors.rs:166 (`find_file`) opens the old name, and `blank` trusts the hash of that stretch alone. The file here is even a new inode. Read; the outcome fits it.

**Fix.** The notes have the file's time of birth, and a file with another is left alone. One that was only emptied and written again, or whose file system shows no such time, can still lose a stretch that has the same bytes at the same place.

**Test.** `tests/bugs/cases/resume-blanks-another-runs-standard-error`.
