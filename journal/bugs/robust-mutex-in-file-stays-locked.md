# A robust mutex in a mapped file stayed locked

**Showed.** The next process to lock it waited for ever, where Linux says `EOWNERDEAD`.

**Cause.** A thread's robust list was walked when that thread exited, but not when its process ended or called `execve`.

**Fix.** A thread that is told to go leaves its list at the origin. The last one, or the one in `execve`, releases them all before it saves the
mappings.

**Test.** `tests/bugs/cases/robust-mutex-in-file-stays-locked`.
