# `own-scratch-file-crawls-beside-anothers-mapping`

**Found by** a model that tested this round's fixes and wrote none of them.

**Showed.** A job maps another user's read-only table of 256 MiB in /dev/shm, and writes and reads back blocks of a private scratch file. Each read takes 95 ms where it took 0.1 ms, so a spill of 1 GB takes 7 h. So does each `fstat` or `lseek(SEEK_END)` of any file, even /usr/bin/perl. A regression of 5d73ca89.

**Cause.** files/mapped/watch.rs: `is_old_news` takes the job's own write for news, and is false for `Found { read: None }`, so each call compares all pages. Read, and confirmed by the control.

**Open.** It is the cost of mending [a wrong answer](another-users-store-goes-unseen-by-a-poller.md), so that fix stays. The same warning comes, and a copy of the table avoids it. No fix has been built.
To spare every file that only the job's user can write would miss a word that another process of that user passes on. Left to try: spare a file whose last change is known to be the job's, and judge `fstat` and a seek as a read is.

**Test.** `tests/bugs/cases/own-scratch-file-crawls-beside-anothers-mapping`.
