# `stop-brings-back-makes-deleted-target`

**Found by** a model that tested workflow engines and repeated commands, and wrote none of that code.

**Showed.** A recipe is `tessellate run -- tool >$@`, and make's group gets Ctrl-C (or SIGTERM) before the first checkpoint. make deletes the target. The stop then makes it again, empty and with mode 600. The next make says "up to date" and gives 0. So it is with make 4.3 and 4.4, with or without -j.

**Cause.** The deletion costs the stop its checkpoint (crates/launcher/src/board.rs:204). So crates/launcher/src/driver.rs:206 undoes the files, which gives standard output its name back. Read; with an earlier checkpoint it holds, which fits.

**Fix.** A return to the start leaves a given file deleted, if others have deleted it.

**Test.** `tests/bugs/cases/stop-brings-back-makes-deleted-target`.
