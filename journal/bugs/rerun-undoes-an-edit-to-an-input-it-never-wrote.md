# `rerun-undoes-an-edit-to-an-input-it-never-wrote`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a program opens its settings with O_RDWR, only reads them, and calls `system("true")`. It is stopped. The user edits the settings, and gives the command again. It should be refused. The edit is undone, and the job ends with status 0 and the answer for the old settings. A warning says that blocks were set aside. Neither the program nor its child ever wrote the file.

**Cause.** `will_start_child` (crates/origin/src/files/guard.rs:130) counts every writable descriptor that a child inherits as written. The next cut then drops the file from the inputs (crates/identity/src/lib.rs:231), and saves it as an output. Read, and the control confirms that the child is needed.

**Fix.** An input is no longer forgotten when it counts as written: see [`rerun-destroys-new-input-that-it-rewrites`](rerun-destroys-new-input-that-it-rewrites.md).

**Test.** `tests/bugs/cases/rerun-undoes-an-edit-to-an-input-it-never-wrote`.
