# A removed directory hid the disk of the output

**Showed.** A job without checkpoints removed the first directory that it wrote in. The disk failed, and the job gave 0.

**Cause.** One directory was kept for each device, by name, and passed over if it had gone.

**Fix.** The nearest one above it is used instead. Such a job now also keeps the names of all files that it opens to write, through renames, and asks each for its error.

**Test.** `tests/bugs/cases/output-after-a-removed-directory-is-confirmed`.
