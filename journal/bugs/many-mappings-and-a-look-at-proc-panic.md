# `many-mappings-and-a-look-at-proc-panic`

**Found by** a test of large heaps.

**Showed.** a program makes up to 500,000 buffers with guard pages, which is a million mappings, and stops early if it is refused. It then reads /proc/self/statm. Natively it gives 0: with all of them where `vm.max_map_count` is 1,048,576, as on newer distributions, and with 32,000 elsewhere. Here it gets them all. Then node 0 panics with "it fits: SerializeBufferFull", does so again after the recovery, and the job halts. /proc/self/maps does the same.

**Cause.** the call for a made-up file of /proc carries all the program's regions (crates/linux/src/calls/survey.rs:22). The mesh cuts a message of over 16 MiB into pieces (crates/net/src/mesh/stream.rs:100), but node 0's line to the launcher expects each to fit (crates/net/src/mesh/line.rs:156). Confirmed by the backtrace.

**Fix.** There are four ways to send a message, and only the mesh cut a large one up.

| Way | Before | Now |
|---|---|---|
| The mesh | Any size | The same |
| A line to the launcher | A panic above 16 MiB | A call or an answer that does not fit goes by the mesh |
| A session, as to a store or a daemon | A panic above 16 MiB. A `Sweep` of a million segments was that large | It goes in pieces of 1 MiB |
| A hatch, from a daemon to its worker | An error above 208 KiB | The same. Its largest message lists the nodes' addresses, so 1,000 nodes may each have a name of 200 bytes |

**Cost.** One byte for each answer on a line. A look at `statm`, `stat` or `status` still sends every mapping, so with a million it takes about a second.

**Test.** `tests/bugs/cases/many-mappings-and-a-look-at-proc-panic`, `a_session_carries_a_message_of_any_size` and the test of lines, in `crates/net/tests`.
