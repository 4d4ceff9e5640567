# `visits-to-a-large-table-double-its-hosts-memory`

**Found by** a model that wrote none of the code, testing visits and the interpreter.

**Showed.** threads add to a table of 1000 MiB under one mutex, and the program then reads the table. A node's share is 1100 MiB. Node 0 grows to about 1900 MiB, for it has the table twice. It stays so. The excess grows with the table, and is counted nowhere. Under Slurm's or a container's limit the worker would be killed, which halts the job. The case only measures the worker.

**Cause.** every page that a visit stores to is kept (crates/worker/src/visits/host.rs:224), with no bound on their number. A kept page is a small block of glibc's heap (crates/protocol/src/coherence/withdrawn.rs:29). When it is mapped again it gets a new frame, and the block is freed. But glibc's arenas stay as large as they ever were. Confirmed by the control.

**Fix.** When 16,384 pages and parts are kept, all are mapped again. Node 0 takes 1,098 MiB in the case.

**Test.** `tests/bugs/cases/visits-to-a-large-table-double-its-hosts-memory`.
