# `dated-entry-in-an-open-ledger-notes-a-stopped-run`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION of f06edb97. A script keeps its list of finished samples open, and ignores its run's status. The entry has the time in it, or any later step has a `$(...)`. The run is stopped. The sample is noted, and the next submission gives 0 with 30 of 60 lines.

**Cause.** guard/rehearsal/leave.rs `usual_entries` holds only the very bytes that both copies wrote, and none if a copy has listened, even after the write. Read.

**Fix.** That part of f06edb97 is undone.

**Cost.** [`failure-noted-in-an-open-log-is-lost`](failure-noted-in-an-open-log-is-lost.md) is open again.

**Test.** `tests/bugs/cases/dated-entry-in-an-open-ledger-notes-a-stopped-run`.
