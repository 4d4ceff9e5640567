# `deleted-temporary-files-leave-notes`

**Found by** a test of files and streams.

**Showed.** A program writes and deletes one temporary file after another. Each leaves 384 bytes in the undo directory, and about 125 in the launcher, that no checkpoint frees: 80,000 left 30 MB and 10 MB. At the 1,000 a second that it reached, a night leaves 22 GB and 7 GB. A recovery then reads all those notes into memory.

**Cause.** rollback/src/log/notes.rs:63. `Notes::note` gives each file's key a new place, in `end-*` and `left-*`, for the whole epoch. Nothing gives one back when the file has gone and a later checkpoint is committed. Read, and the files' sizes fit. `Tail` and `Front` are alike.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/deleted-temporary-files-leave-notes`.
