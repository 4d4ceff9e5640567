# Reading ahead missed stores that a count announced

**Showed.** Another process stored to a mapping and raised a count in an open file. The program read the count, and then old bytes.

**Cause.** A read of another file recalls only the loans whose times have changed, and only a page's first store alters them.

**Fix.** A file is not lent for reading while `/proc` shows that another process has it mapped to write. One search serves for all files that
have not changed since, because a later mapping's first store alters the times.

**Test.** `tests/bugs/cases/read-ahead-misses-stores-told-by-a-count`.

**Cost.** A search takes from 1 to 60 ms, and searches take at most a tenth of the time. A file that has just changed may wait for the next to be lent.
