# `close` hid a quota error

**Showed.** A program that checks every call exited 0 with its output cut short, if it closed a duplicate, or had written through a shared mapping.

**Cause.** Only the last descriptor of a file was really closed, where Linux flushes at every close. Stores through a mapping reached the file at the
exit, through a descriptor whose errors were ignored.

**Fix.** Closing a file that is open for writing closes a real duplicate, unless that would release another process's record lock. Files that were
mapped for writing are synced at the exit, and an error halts the job.

**Test.** `tests/bugs/cases/close-hides-quota-error-on-nfs`.

**Cost.** With a mapping, the job halts with 125 where the program would have got the error itself.
