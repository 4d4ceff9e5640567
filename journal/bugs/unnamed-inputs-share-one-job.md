# Inputs without a name shared one job

**Showed.** With a deleted file on standard input, other content could get the stopped job's answer. With a here-document of bash before 5.1, the same command never went on.

**Cause.** The job's identity held the name that the file had once had, which says nothing.

**Fix.** Such a file is known by a hash of its content.

**Test.** `tests/bugs/cases/unnamed-inputs-share-one-job`.

**Cost.** It is read once more at the start.
