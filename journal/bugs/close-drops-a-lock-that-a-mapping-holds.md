# `close-drops-a-lock-that-a-mapping-holds`

**Found by** a model that tested the operator's tools, and wrote none of that code.

**Showed.** a program takes `flock` on a file, maps it and closes the descriptor. On Linux the mapping keeps the lock, and so keeps writers out. In a job, another process gets the lock at once.

**Cause.** the lock seems to go with the last descriptor, as origin/src/files/mapped has a description of its own. Not traced.

**Fix.** A description that is both locked and mapped is kept in its process's table, under a hidden number, as those of an unfinished call are. So checkpoints hold it, and an exit or `execve` closes it.
It is let go when the process first unmaps any part of that file, so it never lasts longer than on Linux. [It can still go too soon](first-unmapping-drops-a-mappings-lock.md).

**Cost.** In a job that takes locks, each `mmap` of a file reads one file in `/proc`.

**Test.** `tests/bugs/cases/close-drops-a-lock-that-a-mapping-holds`.
