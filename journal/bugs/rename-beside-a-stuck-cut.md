# `rename-beside-a-stuck-cut`

**Found by** the model that fixed [`file-server-sticks-in-the-midst-of-a-cut`](file-server-sticks-in-the-midst-of-a-cut.md), whose page has the cause, the fix and the cost.

**Showed.** The threads were never let go. The case also shows that a rename waits for the cut, and that a recovery from the next checkpoint is right.

**Test.** `tests/bugs/cases/rename-beside-a-stuck-cut`.
