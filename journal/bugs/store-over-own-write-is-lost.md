# A store over the program's own write was lost

**Showed.** A thread saw another's `pwrite` in a shared mapping and cleared it. The file kept the written bytes, and the status was 0. With other values
the job halted, and blamed a process that did not exist.

**Cause.** The save after a write compared the page with [its baseline](shared-mapping-reverts-others-writes.md) from before the write. A store that
came between the patch and that save looked like no change, and the write looked like another process's.

**Fix.** That save names the bytes that were patched. For those, the file is the baseline.

**Test.** `tests/bugs/cases/store-over-own-write-is-lost`, and `a_store_over_a_patch_is_the_programs_own`.
