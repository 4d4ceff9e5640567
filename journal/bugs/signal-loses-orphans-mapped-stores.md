# A signal lost an orphan's stores to a mapped file

**Showed.** A forked child stored to a shared mapping after the program had ended, and worked on. SIGTERM ended the job, and the file lacked the store.

**Cause.** Such a signal ended the job at once, without [letting the children save](idle-childs-mapped-stores-are-lost.md).

**Fix.** It ends the job in the same way as the children's being idle does, but with the signal's status.

**Test.** `tests/bugs/cases/signal-loses-orphans-mapped-stores`.
