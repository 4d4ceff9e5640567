# `kill-by-a-threads-id-finds-nobody`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** on Linux, `kill` and `sigqueue` take the id of any thread for its process. Old programs signal themselves so, and ask by `kill(tid, 0)` whether a thread lives. Here all three fail with ESRCH for a live thread, with no warning. The signals are lost, and the thread passes for dead.

**Cause.** crates/tasks/src/send.rs:18-19 looks the id up only among processes, and passes any other to the launching machine's kernel. By reading.

**Fix.** `send` takes a thread's id for its process, and answers whether that was the sender's own, so that the sender waits as it does for the process's id.

**Test.** `tests/bugs/cases/kill-by-a-threads-id-finds-nobody`.
