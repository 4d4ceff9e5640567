# `failure-noted-in-an-open-log-is-lost`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A script notes its run's failure in a log that it has open: by `|| echo failed >&3`, by Python's `logging`, or by a plain `|| echo failed` under dash. It is ended before that write, so the failure is noted nowhere. A Python driver that logs a line, asks `tessellate status` and exits with 3 is ended too. A regression of c57f5305.

**Cause.** `forbids_write` in guard/hold.rs forbids each write to a ledger if the leave is empty, and no rehearsal notes such a write, so one that only the failure leads to earns none. dash keeps its own output at descriptor 10 during `RUN >out`, so the job's log is a ledger too. Read, and confirmed by the control.

**Fix.** The copies note such writes. Only one that both have made, with the same bytes, is forbidden, and only if the script goes on to 0 without reading a command's answer. What a shell keeps at numbers from 10 is a log.

**Cost.** A line with the time in it, a command's write and a database's are [not held](script-with-a-trap-notes-an-unfinished-run.md), as before the first fix.

**Test.** `tests/bugs/cases/failure-noted-in-an-open-log-is-lost`.
