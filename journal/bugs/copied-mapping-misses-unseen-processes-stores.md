# A copied mapping missed the stores of a process that `/proc` did not show

**Showed.** The program went on seeing a byte that another user's process had changed.

**Cause.** A file's times were trusted unless `/proc` showed that somebody had it mapped to write.

**Fix.** They are trusted only once a lease or a sync has made sure that the next store alters them (`origin/src/files/stamp.rs`). Until then the pages are compared,
and the job halts if one that it holds has changed. [The journal](../linux/sharing-mapped-files.md) has the design.
