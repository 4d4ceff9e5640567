# `data-in-an-executable-heap-halts-the-end`

**Found by** a model that tested the fixes for 0.3.0 and wrote none of them.

**Showed.** a program keeps 900 MiB of hashes in a heap that has PROT_EXEC, as some runtimes map theirs. The job has part of a machine, and pins no thread. When all its work is done it halts, since it "has generated code with the instruction rdpid". The earlier build gives status 0.

**Cause.** crates/linux/src/memory/generated.rs, `check_code`, searches all that may run. Those four bytes come once in 512 MiB of random data. Only read.

**Fix.** Writable memory is searched only if a thread has been pinned, and a match among bytes that look random is passed over.

**Cost.** An unpinned job's `rdpid` in writable memory is [not noticed](overwritten-rdpid-is-not-noticed.md). A pinned job with a large, sparse table of hashes in memory that may run can still halt for nothing.

**Test.** `tests/bugs/cases/data-in-an-executable-heap-halts-the-end`.
