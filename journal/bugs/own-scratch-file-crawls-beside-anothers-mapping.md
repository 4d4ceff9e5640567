# `own-scratch-file-crawls-beside-anothers-mapping`

**Found by** a model that tested the fixes for 0.3.0 and wrote none of them.

**Showed.** A job maps another user's read-only table of 256 MiB in /dev/shm, and writes and reads back blocks of a private scratch file. Each read takes 95 ms where it took 0.1 ms, so a spill of 1 GB takes 7 h. So does each `fstat` or `lseek(SEEK_END)` of any file, even /usr/bin/perl. A regression of 5d73ca89.

**Cause.** files/mapped/watch.rs: `is_old_news` takes the job's own write for news, and is false for `Found { read: None }`, so each call compares all pages. Read, and confirmed by the control.

**Fix.** A read that gives back only the job's own bytes is no news, and `fstat` and a seek are judged by their file's age, as a read is: see [the rule](../linux/stores-that-alter-no-time.md).
To spare every file that only the job's user can write would miss a word that another process of that user passes on.

**Cost.** The job's writes are hashed once calls keep comparing a mapping.

**Test.** `tests/bugs/cases/own-scratch-file-crawls-beside-anothers-mapping`.
