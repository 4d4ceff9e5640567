# `turn-under-a-lock-file-that-adds-names-goes-unnoticed`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A checkpoint falls in the job's turn under an `O_EXCL` file, a link, or a directory with a file in it, after it has counted the tickets. Its turn ends, and another process adds a ticket. A recovery returns to the midst of the job's turn, with the other's behind it.

**Cause.** Such a name may be scratch, so new names in a listed directory did not count for it.

**Fix.** They count if the job listed that directory while it had the name, and has changed names there since the checkpoint (`identity/src/turns.rs`). The job's latest such names also stay locks after a rollback, which used to forget how a file was made.

**Cost.** A halt if a small scratch file meets all of that while others add to the directory. `resume --keep-new-files` goes on.

**Test.** `tests/bugs/cases/turn-under-a-lock-file-that-adds-names-goes-unnoticed`.
