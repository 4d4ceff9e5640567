# adopt-drops-system-v-semaphores

**Showed.** After an adoption every `semop` failed with `EINVAL`, and a program that did not check gave a wrong result.

**Cause.** A job has only its own sets, and `adopt` looked for none.

**Fix.** A process that waits in `semop`, or was the last to change any semaphore, is refused and goes on. The sets cannot be carried over, since other processes may use them.

**Test.** `tests/bugs/cases/adopt-drops-system-v-semaphores`.

**Cost.** Such a process cannot be adopted.
