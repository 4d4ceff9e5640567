# `shortage-of-processes-on-a-node-halts-the-job`

**Found by** the model that was fixing brief-shortage-of-processes-halts-the-job, as what that fix left.

**Showed.** A job that now and then adds a thread runs on standing nodes. There, another program of the same user uses up `ulimit -u` for 4 s. The job halts, with "cannot start a thread". Natively the program would try again.

**Cause.** A worker that could not start a thread gave the job up at once.

**Fix.** A worker of a job with checkpoints tries for two minutes to start each thread, as the launcher does. So do the threads that an epoch starts with.

**Test.** `tests/bugs/cases/shortage-of-processes-on-a-node-halts-the-job`.

**Cost.** A lasting shortage halts the job two minutes later. A node that falls silent meanwhile is taken for lost.
