# `mappings-lock-lasts-as-long-as-it-does`

**Found by** the model that mended [`close-drops-a-lock-that-a-mapping-holds`](close-drops-a-lock-that-a-mapping-holds.md), among its neighbours.

**Showed.** The same, for a lock by `F_OFD_SETLK`, and for one that is taken after the `mmap`.

**Cause.** No mapping kept the program's description.

**Fix.** That of the bug above.

**Test.** `tests/bugs/cases/mappings-lock-lasts-as-long-as-it-does`.
