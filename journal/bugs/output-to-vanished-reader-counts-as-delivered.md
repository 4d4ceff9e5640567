# Output for a vanished reader counted as delivered

**Showed.** The reader of a job's output died after 1,000 of 10,000,000 bytes, and the status was 0.

**Cause.** `EPIPE` was taken for a release of everything, since the guest would find out at its next write. At the exit there is none.

**Fix.** Bytes count as released only if they were written. If some are left at the exit the status is 141, unless the program has had `EPIPE` itself. A job with a directory stops with its ending in the stores, and `resume` gives the rest.

**Test.** `tests/bugs/cases/output-to-vanished-reader-counts-as-delivered`.

**Cost.** `tessellate run -- PROGRAM | head` can now end with 141, as it can natively.
