# `rerun-misses-the-end-of-a-file-opened-to-append`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** The program learns a file's length by opening it to append and asking for the offset. That changes during a stop. The same command gives the old answer, with status 0. With `stat` it is refused.

**Cause.** The `lseek` of a description that only writes is not noted.

**Before the fix.** glibc's `fopen(NAME, "a")` and Python's `open(NAME, "a")` make that very call for every log, and then answer `ftell` and `tell` from memory. So a program that uses the length makes the same calls as one that does not. To count it would refuse every job with a log to which its script or another job appends, and those are promised to go on.

**Fix.** A seek to the end counts as `stat` does.

**Test.** `tests/bugs/cases/rerun-misses-the-end-of-a-file-opened-to-append`.
