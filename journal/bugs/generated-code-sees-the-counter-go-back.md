# `generated-code-sees-the-counter-go-back`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** A thread reads the counter by code that it has generated, while it is moved between two machines. Its time goes back.

**Cause.** Only the code of mapped files is searched for those instructions.

**Fix.** A program that makes any memory executable is taken to have `rdtsc` and `rdtscp`, which are then answered as for any other. The checkpoint holds that.

**Cost.** On several machines, or in a pinned thread, such a program pays [for the traps](../linux/counters-and-core-numbers.md). So does one whose threads have executable stacks. `Table` has a new field.

**Test.** `tests/bugs/cases/generated-code-sees-the-counter-go-back`.
