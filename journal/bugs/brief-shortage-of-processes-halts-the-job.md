# `brief-shortage-of-processes-halts-the-job`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** A job of one thread runs on standing nodes. On the launcher's machine, another program of the same user uses up `ulimit -u` for 4 s. The launcher exits at its next checkpoint, with 125 and "cannot start a thread". Natively the program would not notice. No node takes over, so the job lies until somebody gives `resume`.

**Cause.** crates/tessellate/src/run.rs:203. Each checkpoint starts threads by calls that panic if they fail, and the panic hook exits. A worker gives the job up likewise (crates/executor/src/link/mod.rs:103). Confirmed by the message.

**Fix.** The launcher of a job with a directory, and any daemon, try for two minutes to start the threads that a checkpoint, a call or a connection needs (`sys::thread::start`).

**Cost.** A lasting shortage halts the job two minutes later than it did. One that strikes a worker, or the start of an epoch, still halts it at once.

**Test.** `tests/bugs/cases/brief-shortage-of-processes-halts-the-job`.
