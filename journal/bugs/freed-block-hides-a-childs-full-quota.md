# `freed-block-hides-a-childs-full-quota`

**Found by** one failure of [`spare-log-takes-a-childs-quota`](spare-log-takes-a-childs-quota.md), which then held in 380 runs.

**Showed.** A child's write failed for lack of a quota that our spare log had taken, and the job gave 0.

**Cause.** The trial write at the child's end was of one byte. The child's output was one block shorter in that run than in the others, so a block had probably come free in between. We do not know whose.

**Fix.** The trial became one of 128 KiB, and then gave way to [an exact rule](child-that-clears-up-hides-its-full-quota.md).

**Test.** `tests/bugs/cases/freed-block-hides-a-childs-full-quota`.
