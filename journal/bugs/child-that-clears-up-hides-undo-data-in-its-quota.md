# `child-that-clears-up-hides-undo-data-in-its-quota`

**Found by** the model that fixed [the same for the spare log](child-that-clears-up-hides-its-full-quota.md).

**Showed.** A deleted input was kept in the quota. A child's or a grandchild's write failed, its script removed the output, and the job gave 0.

**Cause and fix.** The same.

**Test.** `tests/bugs/cases/child-that-clears-up-hides-undo-data-in-its-quota`.
