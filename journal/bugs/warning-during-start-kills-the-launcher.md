# warning-during-start-kills-the-launcher

**Showed.** A scheduler's warning during the start killed the launcher, with status 138.

**Cause.** Signals were caught only once threads ran.

**Fix.** They are caught from the start. A stop signal then exits as a stop does, and others are kept for the program.

**Test.** `tests/bugs/cases/warning-during-start-kills-the-launcher`.
