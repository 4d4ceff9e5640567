# `many-mappings-and-a-look-at-proc-panic`

**Found by** a test of large heaps.

**Showed.** a program makes up to 500,000 buffers with guard pages, which is a million mappings, and stops early if it is refused. It then reads /proc/self/statm. Natively it gives 0: with all of them where `vm.max_map_count` is 1,048,576, as on newer distributions, and with 32,000 elsewhere. Here it gets them all. Then node 0 panics with "it fits: SerializeBufferFull", does so again after the recovery, and the job halts. /proc/self/maps does the same.

**Cause.** the call for a made-up file of /proc carries all the program's regions (crates/linux/src/calls/survey.rs:22). The mesh cuts a message of over 16 MiB into pieces (crates/net/src/mesh/stream.rs:100), but node 0's line to the launcher expects each to fit (crates/net/src/mesh/line.rs:156). Confirmed by the backtrace.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/many-mappings-and-a-look-at-proc-panic`.
