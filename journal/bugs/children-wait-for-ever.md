# children-wait-for-ever

**Showed.** Five things were accepted and not done, and the program waited for ever.

**Cause.** `execve` dropped pending signals, the death signal and a group that the child had joined. The death signal ignored threads. The program's own `execve` kept robust mutexes.

**Fix.** Pending signals are sent on to the real process. The table keeps the death signal and the thread that forked. The placeholder really joins the group. `execve` releases the locks.

**Test.** `tests/bugs/cases/children-wait-for-ever`.

**Cost.** A saved child has two more fields.
