# `lost-node-halves-the-limit-on-threads`

**Found by** a test of many nodes and threads.

**Showed.** A job on four nodes, with --placement spread, may have 19,112 threads. Its next phase has 9,600. One node is killed before that phase, and the job goes on with three. From the 9,556th thread on, clone now fails with EAGAIN, though three nodes have ample room. A program that checks that fails, and with it the job. This one skips those parts: it prints 9555 for 9600, with status 0 and only a warning.

**Cause.** Each epoch takes the limit afresh from its own members (crates/launcher/src/epoch/start/plan.rs:132), as half of their number, rounded down (`most_threads`, in the same file). The margin of a half is there so that the job outlasts such a loss, but it is taken again from those that are left. Read, and the numbers fit.

**Fix.** The job's record has its *allowance*: the cores, memory, threads, children and `ulimit`s that the program has been given. Each epoch starts from that, with or without a checkpoint, and can only raise it.
If a node then cannot start a thread, the program hears nothing of it: the job waits for lost nodes as it does for memory, and otherwise halts. A spare or joiner that could not hold the threads that exist is turned away.

| Option | Why, or why not |
|---|---|
| Wait as soon as the members could not hold the whole limit | Every spread job would wait for every lost node, though it had eight threads |
| **Keep the limit, and stop when a node really runs out** | Only a job that needs the room waits |

**Cost.** One more write of the record when a job with checkpoints starts. It is in format 6.

**Test.** `tests/bugs/cases/lost-node-halves-the-limit-on-threads`.
