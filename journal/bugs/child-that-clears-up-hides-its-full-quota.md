# `child-that-clears-up-hides-its-full-quota`

**Found by** a model that fixed [the same for one block](freed-block-hides-a-childs-full-quota.md).

**Shows.** What we keep for a rollback takes a part of a quota. A child's write fails for that, the child frees some room, and the program ignores its status. The job gives 0 with that output cut short.

**Cause.** `statvfs` does not show a quota, so only a trial write at the child's end tells of one.

**Open.** The spare log could go before any child starts. That leaves the undo directory and the stores, if they are in the quota. A trial as large as all that we keep there would be exact only if the child frees nothing. Seeing the errors of a followed child's writes would be exact.

**Test.** `tests/bugs/cases/child-that-clears-up-hides-its-full-quota`.
