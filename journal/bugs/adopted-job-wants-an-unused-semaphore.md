# adopted-job-wants-an-unused-semaphore

**Showed.** A set that the program had made, but not yet used, was missing in the job, and nothing was said.

**Cause.** The kernel does not record who knows a set's id, so the refusal of [adopt-drops-system-v-semaphores](adopt-drops-system-v-semaphores.md) cannot see it.

**Fix.** The job keeps the ids and keys of all the sets that the machine had, gives none of those ids to its own, and halts at a call on one.

**Test.** `tests/bugs/cases/adopted-job-wants-an-unused-semaphore`.

**Cost.** That halt loses the job. It is the fallback because the set may be shared with another process, which no rollback could undo. The list is in the checkpoint.
