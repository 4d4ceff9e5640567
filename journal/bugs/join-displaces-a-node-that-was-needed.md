# `join-displaces-a-node-that-was-needed`

**Found by** the check of every promise, which then joined each node twice to get round it.

**Showed.** A job of two nodes has had to take back one that keeps failing. A third joins, and the job still has two. The displaced node's rest grows, with no new failure.

**Cause.** Each epoch's choice began afresh, and took a resting node only while it was needed. One that was expected and not chosen was then counted as having failed.

**Fix.** A node that the job has taken back keeps its place until it fails again (`Pool::is_unwelcome`). The check joins each node once.

**Cost.** Such a node stays after the need for it has passed, and may fail once more.

**Test.** `tests/bugs/cases/join-displaces-a-node-that-was-needed`.
