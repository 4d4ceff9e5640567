# `pool-of-calls-at-the-limit-loses-a-healthy-node`

**Found by** a test of the changes to limits after 0.4.0.

**Showed.** Under `ulimit -u 1024`, on two local nodes, 550 threads wait in writes to pipes, and one worker is killed. After the recovery a healthy node is given up as silent, and the job takes no more checkpoints. Once it had not ended after 85 s. Under 2,048 it takes 6 s.

**Cause.** The launcher's pool of calls fills the limit: the user has exactly 1,024 threads for over 8 s. Its estimate (crates/origin/src/pool.rs) leaves out the lines, the errands and a second worker's hosts, and it does not shrink when others cannot start a thread. That the silence comes of such a wait is inferred, and the control fits.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/pool-of-calls-at-the-limit-loses-a-healthy-node`.
