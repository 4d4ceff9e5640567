# The allocator held up to 60 MiB of freed blocks for each thread

**Showed.** 64 threads that handed each other buffers took 1.7 to 3.8 GiB, against 3 to 33 MiB natively, and ran out of memory.

**Cause.** A thread's batch of other threads' blocks was limited by their number, and grew sixteenfold when they had many owners. The relays
could hold 12 GiB more.

**Fix.** A batch stands for 1 to 8 MiB at most, by the cluster's memory for each CPU or heap (`limits::waiting_bytes`). Inboxes and relays
are bounded by the same figure.

**Test.** `tests/bugs/cases/allocator-holds-freed-blocks`.

**Cost.** Threads that free the blocks of very many others send them in smaller batches, and so miss more often. That was not measured.
