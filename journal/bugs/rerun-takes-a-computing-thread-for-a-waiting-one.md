# `rerun-takes-a-computing-thread-for-a-waiting-one`

**Found by** the model that was fixing [`rerun-takes-an-optional-input-for-an-awaited-file`](rerun-takes-an-optional-input-for-an-awaited-file.md), as what that fix left.

**Showed.** A tool looks for an optional file before each part of its work, and writes nothing until its end. The file is added during a stop. The same command gives status 0, with the file used for only some parts.

**Cause.** Only the launcher judged whether a thread was waiting, and it sees only calls.

**Open.** A thread could tell the launcher that it has moved on once it has used a second of CPU time between two looks. With that, this case held in a trial. It needs a new stored field in each thread, and parts that are shorter still could not be told from a loop that spins for the file.

**Test.** `tests/bugs/cases/rerun-takes-a-computing-thread-for-a-waiting-one`.
