# `pool-of-calls-at-the-limit-loses-a-healthy-node`

**Found by** a test of the changes to limits after 0.4.0.

**Showed.** Under `ulimit -u 1024`, on two local nodes, 550 threads wait in writes to pipes, and one worker is killed. After the recovery a healthy node is given up as silent, and the job takes no more checkpoints. Once it had not ended after 85 s. Under 2,048 it takes 6 s.

**Cause.** The launcher's pool of calls fills the limit: the user has exactly 1,024 threads for over 8 s. Its estimate (crates/origin/src/pool.rs) leaves out the lines, the errands and a second worker's hosts, and it does not shrink when others cannot start a thread. That the silence comes of such a wait is inferred, and the control fits.

**Fix.** While calls take turns, the pool looks ten times a second at how many threads the user has left, and shrinks if they are few.
That alone failed in two runs of three. The pool was down to eight, but the first worker still had the hosts of all 550 threads, half of which had moved to the second. So a worker now keeps at most a sixteenth of the limit as spare hosts.

**Cost.** Under a limit below 20,000, a large team that is made again and again needs new hosts each time.

**Test.** `tests/bugs/cases/pool-of-calls-at-the-limit-loses-a-healthy-node`.
