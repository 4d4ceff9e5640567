# child-deletes-large-renamed-file

**Showed.** The job renamed an input of over 256 MiB, and a child deleted it. `resume --rerun-children` halted: it was missing.

**Cause.** Without that option from the start, only 256 MiB and 256 files were copied before a child started. A link would cost nothing, but the child would count it.

**Fix.** All are copied, as long as they fit in half of the undo directory's free room.

**Test.** `tests/bugs/cases/child-deletes-large-renamed-file`.

**Cost.** The child waits for those copies, if it starts between the rename and the next checkpoint.
