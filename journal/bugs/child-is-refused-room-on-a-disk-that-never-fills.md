# `child-is-refused-room-on-a-disk-that-never-fills`

**Found by** the model that fixed [the same for the spare log](child-that-clears-up-hides-its-full-quota.md).

**Showed.** A child's `fallocate` was refused for room that a checkpoint held, and the job gave 0.

**Cause.** The disk never filled, and the child had written no bytes to hold against its room. A store through a mapping is not counted either.

**Fix.** The same.

**Test.** `tests/bugs/cases/child-is-refused-room-on-a-disk-that-never-fills`.
