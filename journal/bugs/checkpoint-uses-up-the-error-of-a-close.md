# `checkpoint-uses-up-the-error-of-a-close`

**Found by** a model that checked the promises under load, and wrote none of the code. The model that fixed it wrote the case.

**Showed.** In one trial of 49, under a quota that came and went, the program read zeroes from a file whose writes and close had all succeeded. A checkpoint was being saved. This is the likely cause of that trial, which never repeated.

**Cause.** FUSE tells of a lost write at the first close of any descriptor of the file, even one that only reads. A checkpoint opens and closes the file for each block. The next sync would have halted the job, unless the file had been deleted by then.

**Fix.** After the program closes a file that it has written on a server, we ask that same description, which still knows, and the close fails.

**Cost.** Such a close flushes twice.

**Test.** `tests/bugs/cases/checkpoint-uses-up-the-error-of-a-close`.
