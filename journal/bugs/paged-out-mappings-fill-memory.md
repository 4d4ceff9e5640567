# Mappings that were paged out filled the memory

**Showed.** A program that read through many read-only shared mappings, and gave each back with `MADV_PAGEOUT` or not at all, was halted as out of memory.

**Cause.** Only a mapping larger than a quarter of a node's memory had pages that could be evicted.

**Fix.** Every mapping of a file has, unless it is shared and writable, or is [code](overwritten-program-changes-in-mid-run.md).

**Test.** `tests/bugs/cases/paged-out-mappings-fill-memory`.

**Cost.** Those pages get no huge frames.
