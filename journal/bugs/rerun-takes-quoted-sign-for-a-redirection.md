# A command that only looked like a write excused a change

**Showed.** After `grep -c '>' in`, a correction to `in` passed for the child's work.

**Cause.** What a child wrote was guessed from its words.

**Fix.** That guess is gone. A change is a child's only if one was seen to open the file for writing, or to move or remove it, and still lived (`undo/inputs/children.rs`).

**Test.** `tests/bugs/cases/rerun-takes-quoted-sign-for-a-redirection`.
