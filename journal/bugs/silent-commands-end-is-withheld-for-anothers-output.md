# `silent-commands-end-is-withheld-for-anothers-output`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** REGRESSION. Two commands share one pipe. `gzip -dc` fills it, and the other writes nothing and ends. The program waits for that one with a time limit, and then reads. Natively and at 10ef0cda it hears of the end at once. Now, after a checkpoint, it is told that the command still runs, and its wait times out. No SIGCHLD comes either. So it is for `sh -c 'gzip -dc f & work'`. If the pipe is closed unread, the wait for the silent command halts the job.

**Cause.** origin/src/process/ran_ahead.rs `end_command` withholds the end of every holder of a feed that is ahead, whether or not it has written to it. Only read.

**Fix.** Only a process that has written ahead of its pipe, and those that wait for it, [have their ends withheld](../linux/commands-that-run-ahead.md).

**Cost.** See that page. A command that is not traced still counts as ahead.

**Test.** `tests/bugs/cases/silent-commands-end-is-withheld-for-anothers-output`.
