# A child cleared up after it was crowded out

**Showed.** A child found no room beside a checkpoint, and deleted its output. The job gave 0.

**Cause.** As in [the case that leaves its output](checkpoint-crowds-out-a-childs-output.md). A look at the disk afterwards would find nothing.

**Fix.** The same. The count of bytes that the child has written is held against what was free when it began.

**Test.** `tests/bugs/cases/child-clears-up-after-being-crowded-out`.
