# `stay-misses-in-a-calls-buffer`

**Found by** a trace of the run that showed [`large-writes-keep-a-file-from-being-lent`](large-writes-keep-a-file-from-being-lent.md).

**Showed.** Threads that went to a lock in person missed inside `write`, with the lock held. In the case, 334 of 513 stays did.

**Cause.** Only the program's own faults taught a lock what its sections need. The runtime's accesses did not, so `Foresight` took those stays for successes, and stopped rehearsing.

**Fix.** A wait in one of the runtime's accesses for a system call counts as a miss of the stay, and teaches a need. About one stay in ten now misses there.

**Cost.** More stays rehearse. By itself it gave no clear gain in time: with `--no-file-loans`, `appends` took 21.1, 23.5 and 24.8 s, for 26.5, 22.5 and 30.0.

**Test.** `tests/bugs/cases/stay-misses-in-a-calls-buffer`.
