# A child's edit of an input stopped `resume`

**Showed.** After the last checkpoint a child edited an input, and `resume --rerun-children` was refused.

**Cause.** The edit could not be told from the user's.

**Fix.** Each name that a child is about to change goes into the undo log first, and is excused.

**Test.** `tests/bugs/cases/childs-edit-of-an-input-stops-resume`.
