# An idle child's stores to a mapped file were lost

**Showed.** A forked child stored to a shared mapping after the program had ended, and then slept. When the job ended, the file lacked the store.

**Cause.** Mappings were saved by the program's last thread, and by children as they exited. An idle one simply vanished with the job.

**Fix.** If a file has been mapped for writing, idle children are sent `SIGKILL`, and the job ends once they have gone. Each saves its mappings as it goes.

**Test.** `tests/bugs/cases/idle-childs-mapped-stores-are-lost`.
