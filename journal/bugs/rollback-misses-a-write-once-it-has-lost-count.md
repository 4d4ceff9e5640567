# `rollback-misses-a-write-once-it-has-lost-count`

**Found by** a model that fixed its neighbours, and listed it with no case.

**Showed.** On a file server, the job writes over a part of its output again and again, 257 MiB in all, which is more than is counted. Another process corrects a word further on. The recovery undoes the correction without a word.

**Cause.** Beyond 256 MiB the job's own changes are no longer summed, and a server's times do not tell them from another's.

**Open.** A higher limit only moves the bug, and no sum can follow a mapping or a child. To set aside the blocks of every overwritten file on a server that has no count was built. This case then held. But a job that nobody else touched got a warning and a copy too, which can be as large as its output, at each rollback. That was not kept, since its need for room had not been tested. It is the fix left to try.

**Test.** `tests/bugs/cases/rollback-misses-a-write-once-it-has-lost-count`.
