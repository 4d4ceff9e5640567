# A name that another made during a restore was taken for one behind a link

**Showed.** `resume` halted with "a directory above ... has become a symbolic link", though none had.

**Cause.** The check looked at the name twice, with and without following links. Another process made it in between.

**Fix.** The first look is at the name's directory.

**Test.** `tests/bugs/cases/name-made-during-restore-is-taken-for-a-link`.
