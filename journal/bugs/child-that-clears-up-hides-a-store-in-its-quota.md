# `child-that-clears-up-hides-a-store-in-its-quota`

**Found by** the model that fixed [the same for the spare log](child-that-clears-up-hides-its-full-quota.md).

**Showed.** A store had a checkpoint in the quota. A child's write failed or was cut short, and the job gave 0.

**Cause and fix.** The same. No trial was ever made in a store.

**Test.** `tests/bugs/cases/child-that-clears-up-hides-a-store-in-its-quota`.
