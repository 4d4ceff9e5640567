# An unaligned `stosq` to a split page was stored in pieces

**Showed.** Another thread loaded half of an unaligned word that `stosq` had stored within one cache line.

**Cause.** The emulation stored by aligned units, which cut an unaligned element in two. Its loads did the same.

**Fix.** Unaligned elements are moved one at a time, and a copy of 2, 4 or 8 bytes is one instruction whatever its alignment.

**Test.** `tests/bugs/cases/unaligned-string-store-is-torn`.
