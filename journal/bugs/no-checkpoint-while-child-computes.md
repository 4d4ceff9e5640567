# `no-checkpoint-while-child-computes`

**Showed.** the program waits for a command that is busy with something other than writing to it. No checkpoint is taken meanwhile, and the loss of one node halts the job with status 125. The same holds for a writer with more output than there is room to spool, and for one that writes to a named pipe, a socket, a pipe in an epoll set, or a pipe that a child has open for reading too.

**Cause.** a running program cannot be saved, and only one that waits for room in a pipe can be let finish (crates/origin/src/files/feeds).

**Tried.** no more than that. To keep it alive through a rollback is wrong if it uses a file of the job's, and gives a checkpoint that no new launcher can use.

**Open.** No fix is possible short of a new feature: to run a started program inside the job, with an address space of its own, so that checkpoints hold it. As it is, a failure leaves three choices. To run the command again repeats whatever it has done outside, so that takes the user's `--rerun-children`. To keep it alive leaves it ahead of the files and pipes that go back. The third is the halt.

To keep the program's checkpoints going beside it changes none of that: each would lack the command. [A copy of it](../linux/commands-that-run-ahead.md) can be made only of one thread, and lives on one machine. Of the writers, those to a socket or to a pipe in an epoll set could be given feeds too, which would widen `child-input` and mend no command that computes.

**Test.** `tests/bugs/cases/no-checkpoint-while-child-computes`.
