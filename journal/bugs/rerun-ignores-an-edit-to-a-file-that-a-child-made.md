# `rerun-ignores-an-edit-to-a-file-that-a-child-made`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A command of the program's reads `settings`, or writes and uses the defaults if there are none. The job is stopped, the user edits that file, and gives the same command, which names it. It goes on, and answers for the defaults with status 0 and no warning. The file keeps the edit, so it seems to have been used.

**Cause.** `settle` (crates/identity/src/children.rs:67) forgets the child's failed look, since the child then made the file. Nothing notes how the child left it, so a later change is not seen. Read; a child that reads the file again after making it has the command refused.

**Fix.** Each file that a followed child has written is noted when the children end, and hashed for the next checkpoint. No new launcher goes on if one has gone or changed, unless `resume` is given `--keep-new-files`.

**Test.** `tests/bugs/cases/rerun-ignores-an-edit-to-a-file-that-a-child-made`.
