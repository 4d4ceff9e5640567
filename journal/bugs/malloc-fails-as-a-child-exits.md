# `malloc` failed as a forked child exited

**Showed.** A child freed a block and called `pthread_exit`. In a handler of its exit, `malloc` returned null.

**Cause.** Since [the fix of leaked heaps](exiting-threads-leak-heaps.md), a thread whose destructors have run only borrows a heap. A child may not
use its parent's, and had none of its own.

**Fix.** It takes one if there is none to borrow.

**Test.** `tests/bugs/cases/malloc-fails-as-a-child-exits`.
