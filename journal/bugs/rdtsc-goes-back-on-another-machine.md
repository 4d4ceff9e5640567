# `rdtsc-goes-back-on-another-machine`

**Found by** a model that read the limits in the documents.

**Showed.** A thread that moved to another machine found that `rdtsc` had gone back.

**Cause.** Each machine's counter starts at its own boot.

**Fix.** Once a job has used two kernels, and if its code has the instruction, that traps and is answered from the job clock: see [the design](../linux/counters-and-core-numbers.md).

**Test.** `tests/bugs/cases/rdtsc-goes-back-on-another-machine`.

**Cost.** For such a job each trap takes two more system calls, and each reading of a clock is a trap. The two calls take 12 µs in a nested AMD virtual machine. Every static glibc program has the instruction.
