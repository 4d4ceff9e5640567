# `background-command-shares-a-lent-offset`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** the program starts a command by `system("... &")`, which inherits an input's descriptor. They take turns to read it, and tell each other by pipes. On Linux the command gets line 1,001. Here it reads at a stale offset, and the job halts with "another process read from the same descriptor at the same time". They never read at once, and it is the job's own descendant. The halt comes in every run.

**Cause.** crates/origin/src/process/placeholder/mod.rs:148-151 bars loans only until the started shell ends, and not until its descendants do. A write to a pipe recalls only loans for writing (crates/origin/src/files/loans/mod.rs:202). By reading; the control bears it out.

**Fix.** A description that a child has inherited is not lent for reading while any descendant lives.

**Test.** `tests/bugs/cases/background-command-shares-a-lent-offset`.

**Cost.** Small reads of such a file are not served ahead meanwhile.
