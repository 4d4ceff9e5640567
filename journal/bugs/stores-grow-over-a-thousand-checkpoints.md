# `stores-grow-over-a-thousand-checkpoints`

**Found by** a review, which asked for one test that disk, files and work stay level.

**Showed.** With a few scattered pages changed between checkpoints, each wrote several MiB of a heap of 40, and the first of each epoch all of it.

**Cause.** That of [whole extents](one-changed-page-saves-its-whole-extent.md), and of [new epochs](first-checkpoint-of-an-epoch-saves-everything.md).

**Fix.** See [Saving what has changed](../failures/saving-what-changed.md).

**Test.** `tests/bugs/cases/stores-grow-over-a-thousand-checkpoints`.
