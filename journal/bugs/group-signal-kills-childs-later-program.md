# group-signal-kills-childs-later-program

**Showed.** A signal to the job's group, long since handled, killed a program that a forked child started later.

**Cause.** It stayed pending in the child's placeholder.

**Fix.** The placeholder passes every signal on to the child, so none is left. It is also in the child's own group.

**Test.** `tests/bugs/cases/group-signal-kills-childs-later-program`.
