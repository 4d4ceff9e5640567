# `threads-that-read-queries-under-a-mutex-crawl`

**Found by** a trial of real programs, as a user would.

**Showed.** `vsearch --usearch_global --threads 128` on eight nodes of 180 MiB, 1 ms apart. Each thread reads a query under one pthread mutex, searches an index that is only read, and writes its hit under another. One core does 1,600 queries a second natively. The job does 45 to 100, with two of eight cores busy. 115 to 121 of the threads are on node 0, and the other nodes have about two each. 0.3.0 has it too. With a third of the targets on four nodes, it takes only six times the native time.

**Cause.** every section is a stay on node 0, whose one core rehearses them all. The sections write the thread's record in one array of all threads' records, whose pages are split and fought over between node 0 and the threads' homes: `top` has over 100 s of waits there. In a trace on a busy host, a rehearsal took 35 ms and a migration 32. That is confirmed. The rest is read: up to 128 may prepare at once (policy/src/visits/door.rs:13), though one or two run (door.rs:106), so nearly the whole team is on node 0. And the team cannot be gathered, since "the heap needs that many nodes" (policy/src/placement/controller/mod.rs:272). Nodes also fetch back parts of the index that they have evicted.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/threads-that-read-queries-under-a-mutex-crawl`.
