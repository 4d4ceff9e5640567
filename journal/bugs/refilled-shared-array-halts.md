# Refilling a shared array halted the job

**Showed.** A Python program refilled an array that a `spawn` worker had overwritten, and was halted.

**Cause.** A comparison cannot say whether the program stored to bytes that look unchanged, and the program's copy was older than the worker's stores.

**Fix.** A small mapping is [direct](mapping-misses-other-processes-stores.md). A large one is read afresh once a child has been waited for.

**Test.** `tests/bugs/cases/refilled-shared-array-halts`, and the guest `map_file_direct.c`.
