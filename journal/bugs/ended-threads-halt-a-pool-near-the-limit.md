# `ended-threads-halt-a-pool-near-the-limit`

**Found by** a test of the changes to limits after 0.4.0.

**Showed.** Under `ulimit -u 2048`, 1,500 threads wait in a read of a pipe, and 400 of them then end. The job halts with "cannot start a thread", though it has fewer than before.

**Cause.** The launcher's pool of calls takes the room of each guest thread that has ended (crates/origin/src/pool.rs:116). But the worker keeps up to 1,280 of their host threads as spares (crates/worker/src/guest/hosts.rs:18). Confirmed by counting both.

**Fix.** The pool goes by the program's peak, as part of [another fix](threads-that-wait-at-their-limit-stall-the-job.md).

**Test.** `tests/bugs/cases/ended-threads-halt-a-pool-near-the-limit`.
