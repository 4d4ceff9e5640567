# A dead reader's bytes were lost if others wrote to its pipe too

**Showed.** With another writer's line in the pipe, as `2>&1 |` may leave, `resume` left out what the reader had not taken, with status 0.

**Cause.** What was left was taken back only if it was all ours, and otherwise counted as delivered.

**Fix.** If the end of our last write may be among it, the range in doubt is noted, and `resume` asks for the count.

**Test.** `tests/bugs/cases/dead-readers-bytes-are-lost-among-others`.

**Cost.** That halt, since nothing in a pipe says who wrote which byte.
