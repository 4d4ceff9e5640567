# `generated-code-finds-another-cpu`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** A thread is pinned to each CPU in turn. An `rdtscp` that it has generated gives the number of the real core.

**Cause.** Only the code of mapped files is searched for those instructions.

**Fix.** A program that makes any memory executable is taken to have `rdtsc` and `rdtscp`, which are then answered as for any other. The checkpoint holds that.

**Cost.** On several machines, or in a pinned thread, such a program pays [for the traps](../linux/counters-and-core-numbers.md). So does one whose threads have executable stacks. `Table` has a new field.

**Test.** `tests/bugs/cases/generated-code-finds-another-cpu`.
