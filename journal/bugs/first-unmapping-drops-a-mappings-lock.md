# `first-unmapping-drops-a-mappings-lock`

**Found by** the model that mended [`close-drops-a-lock-that-a-mapping-holds`](close-drops-a-lock-that-a-mapping-holds.md), as what that leaves.

**Showed.** Only a mapping holds a `flock`, and the program unmaps half of it. The lock goes. By reading, a forked child's copy of the mapping does not hold it either, nor does an adopted program's.

**Cause.** A mapping did not say which description it came from, so the lock went at the first unmapping of any part of its file. Two writers could then use the file at once.

**Fix.** The origin is told the addresses of each mapping that is made, moved or lost, and keeps them with the description (`files/views.rs`). A forked child gets a copy.
To wait for the file's last mapping would have been simpler, and would hang a program that has another from a second description. [An adoption is refused](adoption-drops-a-mappings-lock.md).

**Cost.** 32 bytes for each mapping of a file, and one more round trip for an `mremap` of one. An unmapping looks through that file's mappings.

**Test.** `tests/bugs/cases/first-unmapping-drops-a-mappings-lock`.
