# A job could not go on once a child had deleted a file that it had renamed

**Showed.** `resume --rerun-children` halted with "it is missing". It had worked while renamed files were linked into the undo directory.

**Cause.** They were copied before a child started only if the job already had that option, and never if they had moved with their directory.

**Fix.** Both are copied now: without the option, up to 256 MiB and 256 files.

**Test.** `tests/bugs/cases/child-deletes-renamed-file`.

**Cost.** Time and room for those copies, when a child starts after a rename and before the next checkpoint.
