# A long write undid stores that came after it

**Showed.** During a write of 32 MiB to a mapped file, a thread found the new bytes in the mapping and stored over them. The store vanished.

**Cause.** A page that was first touched during the write was filled with the new bytes, and was patched again at its end.
[Keeping long writes whole](long-writes-to-mapped-file-are-mixed.md) had made that time long.

**Fix.** The pages are filled before the write, so they show it only once they are patched. Those beyond the end of the file cannot be:
`growing-write-undoes-later-stores` is open.

**Test.** `tests/bugs/cases/long-write-undoes-later-stores`.
