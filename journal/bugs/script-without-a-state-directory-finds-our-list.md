# `script-without-a-state-directory-finds-our-list`

**Found by** the model that wrote the guard's rehearsal, from a line of the known issues.

**Showed.** As script-finds-our-list-among-its-files, but the user's state directory cannot be written.

**Cause.** crates/tessellate/src/wrapper.rs then keeps its list in the script's directory, until the script ends.

**Fix.** The list is removed whenever no run is unfinished, before the script sees the last one end.

**Cost.** None.

**Test.** `tests/bugs/cases/script-without-a-state-directory-finds-our-list`.
