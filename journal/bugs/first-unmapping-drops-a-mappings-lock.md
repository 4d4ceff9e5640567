# `first-unmapping-drops-a-mappings-lock`

**Found by** the model that mended [`close-drops-a-lock-that-a-mapping-holds`](close-drops-a-lock-that-a-mapping-holds.md), as what that leaves.

**Showed.** Only a mapping holds a `flock`, and the program unmaps half of it. The lock goes. By reading, a forked child's copy of the mapping does not hold it either, nor does an adopted program's.

**Cause.** A mapping does not say which description it came from, so the lock goes at the first unmapping of any part of its file.

**Open.** To wait for the file's last mapping would hang a program that has another from a second description, and then locks that. Each mapping would have to name its description.

**Test.** `tests/bugs/cases/first-unmapping-drops-a-mappings-lock`.
