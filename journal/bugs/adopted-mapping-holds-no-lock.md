# `adopted-mapping-holds-no-lock`

**Found by** a review of what [a fix](adoption-drops-a-mappings-lock.md) leaves.

**Showed.** A process has a file locked and mapped, and is adopted. It then closes the descriptor, and another process gets the lock.

**Cause.** Linux does not say which description a mapping came from.

**Fix.** Each adopted mapping is taken to come from the process's first descriptor that can read its file. To refuse would turn away every database that has its file both locked and mapped.

**Cost.** If the program had mapped the file by another, and locks and closes this one, the lock lasts until the file is unmapped. Whoever wants it waits, which is the lesser harm.

**Test.** `tests/bugs/cases/adopted-mapping-holds-no-lock`.
