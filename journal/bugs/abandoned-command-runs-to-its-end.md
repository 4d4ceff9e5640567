# `abandoned-command-runs-to-its-end`

**Showed.** the program reads one line of `seq 1000000 && touch done`, a checkpoint is taken, and the program closes the pipe. On Linux, and at b3363f6, the command dies of SIGPIPE. Here it has made its file. If it is traced the job halts, but only at the close. If it is not, or has changed no file by then, the program goes on, and gets the command's status of 0.

**Cause.** the fix of no-checkpoint-while-child-runs lets such a command finish (crates/origin/src/files/feeds).

**Tried.** no fix keeps the checkpoint. A program that will read on and one that will not are the same until then, a checkpoint cannot hold a running command, and this one has not ended until it has made its file. The halt was built: see [its page](command-that-ran-ahead-halts-the-job.md). - The tracer could hold a command that has run ahead at its first change to a file. By then `seq` has ended with 0, and `seq && touch` and `seq; touch` have made the same calls, though Linux makes the file only for the second. So the job would still have to halt at the close. And `sort`, which deletes its scratch files as it writes, would keep every checkpoint from being taken. - To report SIGPIPE would be a guess. Linux gives signal 13 for `exec seq`, status 141 for `seq && :`, and 0 for `seq; :`. - Without the spool, every job that reads from a command is lost with its first node. pipe(7) tells programs not to rely on a pipe's capacity.

**Fix.** The tracer holds a command that is further than its pipe would have let it get, before it changes a file or sends a signal. It goes on once the program has read enough. If the program closes the pipe instead, the job halts, and the act has not happened. To remove a file that the command made itself is no act, so `sort` needs no exception. A command that cannot be traced, or that has been held for ten minutes with nothing read, goes on, and the job halts if its pipe is then closed unread. `--rerun-children` lets any command run to its end.

**Test.** `tests/bugs/cases/abandoned-command-runs-to-its-end`.

**Cost.** A command that changes a file after its output delays checkpoints until the program has read that. A job with no directory now follows its children too. `SavedFeed` has a new field.

**Its status.** A command that only writes once gave `pclose` a 0. It [now gives SIGPIPE's](abandoned-command-gives-status-zero.md), or the job halts. What is left is no bug: a command counts as ahead once its unread bytes exceed the pipe's capacity, and Linux may make it wait sooner, since it packs writes into 16 pages. 52,500 bytes fit if they are written at once, and not in writes of 2,100. pipe(7) promises neither, so both statuses are native ones.
