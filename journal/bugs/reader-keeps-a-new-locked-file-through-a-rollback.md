# `reader-keeps-a-new-locked-file-through-a-rollback`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** After its checkpoint the job makes its output with O_EXCL, locks it, and computes. The user follows the empty file with `tail -f`. A worker is killed. The rollback leaves the file, with no warning, so the program fails with "File exists". Before 8f31c0c5 it finished.

**Cause.** crates/rollback/src/restore/others.rs:324 gives up an empty locked file that anybody has open, though the job made it by a call that fails if it is there. Read; the control fits it.

**Fix.** The file stays only for a process that has it open to write, has it locked, or waits for its lock.

**Test.** `tests/bugs/cases/reader-keeps-a-new-locked-file-through-a-rollback`.
