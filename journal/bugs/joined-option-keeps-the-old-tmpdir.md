# `joined-option-keeps-the-old-tmpdir`

**Found by** a model that tested reruns and workflow engines, and wrote none of the code.

**Showed.** In its second PBS submission the program runs `sort -o$TMPDIR/sorted`. The child gets the old name, and the job halts.

**Cause.** crates/hostfs/src/scratch.rs:75 replaces no path that follows a letter. Only read.

**Fix.** A path may also follow the letters of an option.

**Test.** `tests/bugs/cases/joined-option-keeps-the-old-tmpdir`.
