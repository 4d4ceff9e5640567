# `turn-that-only-adds-names-goes-unnoticed`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A checkpoint falls in the job's turn under a `mkdir` lock, after it has counted the tickets to number its own. Its turn ends, and another process adds the next ticket. A recovery returns to the midst of the job's turn, with the other's behind it.

**Cause.** New names in a listed directory did not count for a guard that is a name, since that may be a scratch directory.

**Fix.** They count if the guard is a directory in which nothing had ever been put by the cut (`is_bare_lock`). One with a file in it, or an `O_EXCL` file, still cannot be told from scratch.

**Cost.** A halt if an unused empty directory of the job's went since the checkpoint while others added to a directory that it had listed. `resume --keep-new-files` goes on.

**Test.** `tests/bugs/cases/turn-that-only-adds-names-goes-unnoticed`.
