# `threads-near-their-limit-crawl`

**Found by** a test of many nodes and threads.

**Showed.** 9,000 threads on one node pass 60 barriers and end, with default options. That takes 53 s, for 4.6 natively on the same two cores. 5,000 take 11 s, for 2.8. So the cost of a thread nearly triples in the last part of the stated range. Their exit alone takes 10 s, for 1.1 with 5,000.

**Cause.** Each stack is a region, and a node keeps rights to (65,530 - 2,048 - 6 x threads) / 2 regions (crates/sys/src/limits.rs:65). From about 7,900 threads that is fewer than the threads. `leave_room` (crates/paging/src/memory/cached_mappings.rs:141) then forgets every right, again and again, so each thread traps and calls mprotect whenever it wakes. Read; perf shows mprotect as the largest cost of guest threads in the midst of the barriers.

**Fix.** A thread's host takes four mappings, and the six that were counted included the guest's stack and guard, which then counted again as a region. The node now counts four and a half, and its workbenches as it makes them.
So it keeps the rights to all stacks up to the limit of 9,556. The case counts those rights, where it used to compare times.

The first form of the case, in turn on two quiet cores, took 42.0, 44.9 and 49.8 s at 4890b782, and 12.7, 18.6 and 12.0 s at 1f8f25ec. That is 3.2 to 4.2 times the native time, where it had allowed 7.
A review notes that the count would not show another cause of slowness.

**Test.** `tests/bugs/cases/threads-near-their-limit-crawl`.
