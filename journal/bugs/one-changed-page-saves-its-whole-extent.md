# `one-changed-page-saves-its-whole-extent`

**Found by** a run on 32 machines, or a review.

**Showed.** A heap of 256 MiB is saved. The program then stores to one page in 64, chosen at random. The next checkpoint should write about a 64th of the heap, and writes all of it: 256 KiB for each changed page, and then the rest of each segment that this leaves half dead. So a heap of which 1 or 2% of the pages change at random is saved whole every time.

**Cause.** crates/protocol/src/coherence/cut.rs:52 takes an extent for unchanged only if all of its pages are, though it knows which they are. An index has one live chunk for each extent (crates/checkpoint/src/changes.rs:77, 90). Confirmed by the control.

**Fix.** The extent is still copied, but only its pages whose sums have changed are written. A chunk may now be partly live. See [Saving what has changed](../failures/saving-what-changed.md).

**Cost.** 16 bytes of memory for each page, and an index that grows to one entry for each extent and generation.

**Test.** `tests/bugs/cases/one-changed-page-saves-its-whole-extent`.
