# `lost-node-halves-the-limit-on-threads`

**Found by** a test of many nodes and threads.

**Showed.** A job on four nodes, with --placement spread, may have 19,112 threads. Its next phase has 9,600. One node is killed before that phase, and the job goes on with three. From the 9,556th thread on, clone now fails with EAGAIN, though three nodes have ample room. A program that checks that fails, and with it the job. This one skips those parts: it prints 9555 for 9600, with status 0 and only a warning.

**Cause.** Each epoch takes the limit afresh from its own members (crates/launcher/src/epoch/start/plan.rs:132), as half of their number, rounded down (`most_threads`, in the same file). The margin of a half is there so that the job outlasts such a loss, but it is taken again from those that are left. Read, and the numbers fit.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/lost-node-halves-the-limit-on-threads`.
