# `signal-is-lost-with-the-launcher`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The program counts a real-time signal, and acknowledges three that come after a checkpoint. The launcher is killed. `resume` goes on without them, and the program prints 0, with status 0 and no warning. A socket's input in the same place would halt the job.

**Cause.** crates/launcher/src/signal_log.rs:17. The signals that no checkpoint holds are kept only in the launcher's memory. Read; the outcome fits it.

**Fix.** A signal goes into the undo log before it is posted, and a new launcher repeats those that it finds there. Left out are those that the program ignores, and those that end or suspend it, which would do so again at each `resume`.

**Cost.** One sync for each signal from outside.

**Test.** `tests/bugs/cases/signal-is-lost-with-the-launcher`.
