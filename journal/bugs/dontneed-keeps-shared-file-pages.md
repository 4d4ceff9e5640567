# `MADV_DONTNEED` kept the pages of shared files

**Showed.** A program that dropped each part of an index after reading it ran out of memory.

**Cause.** Only private regions were discarded.

**Fix.** A shared mapping of a file is saved if it is writable, and then discarded. Writable pages that a separate child shares stay, since its stores
cannot be stopped.

**Test.** `tests/bugs/cases/dontneed-keeps-shared-file-pages`.

**Cost.** For a writable mapping the other threads wait meanwhile.
