# `commands-that-fill-their-pipe-mix-in-a-held-file`

**Found by** a review of [the fix for smaller writes](commands-mix-long-writes-in-a-held-file.md).

**Showed.** Four commands each write one line of 20 MB to the job's log. The lines are mixed, and the status is 0. Writes of over 4,096 bytes can mix whenever commands are 1 MiB ahead of the launcher.

**Cause.** Commands write to a pipe in the log's place, and Linux lets another writer in whenever that is full. The program's own threads and forks do not use it.

**Open.** A larger pipe was built, and 1 MiB is the most that a user may have. These were not:

| In the pipe's place | What is wrong with it |
|---|---|
| A pipe for each command | Its own children share that, as under `xargs -P`. And two commands that take turns could come out in the wrong order |
| A socket of packets | It refuses a long write, and cannot be opened as `/dev/stdout` |
| A terminal | Programs behave otherwise on one |
| A scratch file that is open to append | **The one to try.** But `>/dev/stdout` empties it and writes at its start, so the tracer must first have it drained, and nothing holds a writer back. In memory it could outgrow the machine. On the job's disk it takes room beside the child, which halts a job whose child cannot be followed |

**Test.** `tests/bugs/cases/commands-that-fill-their-pipe-mix-in-a-held-file`.
