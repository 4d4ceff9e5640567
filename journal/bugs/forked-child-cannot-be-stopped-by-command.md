# forked-child-cannot-be-stopped-by-command

**Showed.** `kill -STOP` from a command did not stop a forked child.

**Cause.** It stopped the child's placeholder, which could then not pass it on.

**Fix.** The thread that listens to a placeholder looks twice a second whether that is stopped. The same thread hears the `SIGCONT`, so the two keep their order.

**Test.** `tests/bugs/cases/forked-child-cannot-be-stopped-by-command`.

**Cost.** Two reads of `/proc` a second for each forked child. A stop that is over sooner may go unnoticed.
