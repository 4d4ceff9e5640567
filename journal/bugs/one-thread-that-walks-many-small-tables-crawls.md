# `one-thread-that-walks-many-small-tables-crawls`

**Found by** a trial of real programs, as a user would.

**Showed.** 256 threads of minimap2 build 16,384 small hash tables on eight nodes of 570 MiB, 1 ms apart. The main thread then counts their entries, twice, in order. That takes 0.5 s natively, and 84 s here, with no core busy, and nothing is said. 0.3.0 has it too. minimap2 does this in every run, for each part of its index.

**Cause.** each table's arrays are where the thread that built them ran, and cost a miss apiece. `Solo` copies small blocks to a serial thread only if the whole heap fits the first node (policy/src/placement/solo.rs:42 and 46), and only for a thread on that node (solo.rs:39). Here neither need hold: once it was on node 2. `Roamer` follows only a stream of 50 MB/s from one node (roaming.rs:14). That is read. `top` confirms one thread, and a new page for each wait.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/one-thread-that-walks-many-small-tables-crawls`.
