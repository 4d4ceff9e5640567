# Reading ahead missed what `getcwd` learned of

**Showed.** Another process stored to a mapping and renamed the working directory. The program saw the name, and read old bytes.

**Cause.** `getcwd` was not among the calls that drop what was read ahead.

**Fix.** It is now. And [such a file is not lent](read-ahead-misses-stores-told-by-a-count.md).

**Test.** `tests/bugs/cases/read-ahead-misses-stores-told-by-getcwd`.
