# `rollback-misses-a-write-once-it-has-lost-count`

**Found by** a model that fixed its neighbours, and listed it with no case.

**Showed.** On a file server, the job writes over a part of its output again and again, 257 MiB in all, which is more than is counted. Another process corrects a word further on. The recovery undoes the correction without a word.

**Cause.** Beyond 256 MiB the job's own changes are no longer summed, and a server's times do not tell them from another's.

**Fix.** A higher limit only moves the bug, and no sum can follow a mapping or a child. So where the job has written over a file on a server and has no count, the blocks that go back are first set aside, whoever wrote them. That is all that the doubt does: it is not noted as another's write, which would bring halts of its own.

It covers the bytes that the file had at the checkpoint, as the count does. For those that the job has added since, and for local disks, see [the decision](../failures/files-on-servers.md).

**Cost.** A job that nobody else touched gets a warning and a copy too, at each such rollback. The copy can be as large as its output. With no room for it the job halts, until there is.

**Test.** `tests/bugs/cases/rollback-misses-a-write-once-it-has-lost-count`, and `rollback-without-a-count-halts-for-want-of-room` for the halt.
