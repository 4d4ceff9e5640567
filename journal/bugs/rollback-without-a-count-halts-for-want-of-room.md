# `rollback-without-a-count-halts-for-want-of-room`

**Found by** the model that fixed [its neighbour](rollback-misses-a-write-once-it-has-lost-count.md), to test what that fix needs.

**Showed.** On a file server, the job writes over its output more than is counted, and another process corrects a word. There is no room for a copy. The recovery undoes the correction.

**Cause.** With no count, no copy was attempted.

**Fix.** The copy comes before any change to the file. If it fits neither in the job's directory nor beside the file, what there is of it is removed, and the job halts with its checkpoint. The message says to make room and resume.

**Cost.** That halt, also where nobody else has written.

**Test.** `tests/bugs/cases/rollback-without-a-count-halts-for-want-of-room`.
