# childs-hold-on-semaphore-never-ends

**Showed.** Python's `multiprocessing.get_context('spawn').Pool` hung in `terminate`.

**Cause.** A mapped file is a copy. It used to be read whole when a child started, but now only touched pages are saved, so the semaphore was first read while a child held it. The child's `sem_post` was never seen.

**Fix.** A shared mapping with the size of a semaphore is read when it is made. Other mappings are still read when they are touched, so that they show what a child has written by then.

**Test.** `tests/bugs/cases/childs-hold-on-semaphore-never-ends`.

**Cost.** As before, the program and a started program each have their own copy of the semaphore, with a warning. They do not exclude or wake each other.
