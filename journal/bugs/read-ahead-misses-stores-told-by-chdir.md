# Reading ahead missed stores that `chdir` or `statfs` learned of

**Showed.** Another process filled in a record through a shared mapping, and made a directory to say so. The program entered it, and read the old bytes.

**Cause.** These two calls were not among [those that look at a name](read-ahead-misses-stores-told-by-a-name.md).

**Fix.** They are now.

**Test.** `tests/bugs/cases/read-ahead-misses-stores-told-by-chdir`.
