# `write-waits-for-another-files-stuck-server`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** A program has written one line to a log on a file server, and keeps it open. The server stops. Seconds later the program prints on standard error. It sticks after 6 lines, for as long as the server is away. No checkpoint is under way. Natively (NATIVE=1) it goes on.

**Cause.** After a few writes, `offer_to_write` (crates/origin/src/files/loans/offer.rs:135) offers a loan of every file that the node has lately written. It does so inside the call, and :184 asks that other file's server for its status. Confirmed by `strace -k` and the kernel's stacks.

**Fix.** Only files that were written in the last 200 ms are lent together. A server that stops within that time is one that the program is using, whose write might as well have been on loan.

**Test.** `tests/bugs/cases/write-waits-for-another-files-stuck-server`.
