# Adoption lost a program's message queue

**Showed.** A thread was waiting in `msgrcv`, or a message was in the queue. The program was adopted, and the call failed with `ENOSYS`.

**Cause.** Only semaphores were looked for, and nobody asked whether a job can make the call that a thread waits in.

**Fix.** Both are refused first: a queue whose last sender or receiver it is, and a wait in any call that the table of system calls does not support.

**Cost.** Such a program can no longer be adopted, even if it has finished with its queue.

**Test.** `tests/bugs/cases/adopt-drops-message-queue`.
