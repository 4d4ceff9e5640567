# `anothers-long-turn-halts-a-recovery`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** REGRESSION. Jobs take turns at a shared lock, as for a download. Since its checkpoint this one has had a turn, and afterwards rewritten a progress file of its own making. It loses a node during another's turn of 8 s. 10ef0cda went on. Now the job halts after 3 s, though all it need do is wait.

**Cause.** rollback/src/restore/turns.rs `take_guards` gives up after `PATIENCE`, for any rewritten file, even one that was not written under the lock. Only read.

**Fix.** That of [`pythons-probe-of-tmpdir-is-taken-for-a-lock`](pythons-probe-of-tmpdir-is-taken-for-a-lock.md). For a file that the job may have written under the lock, a recovery still waits 3 s and then halts.

**Test.** `tests/bugs/cases/anothers-long-turn-halts-a-recovery`.
