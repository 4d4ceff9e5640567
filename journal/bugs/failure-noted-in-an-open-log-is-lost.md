# `failure-noted-in-an-open-log-is-lost`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A script notes its run's failure in a log that it has open: by `|| echo failed >&3`, by Python's `logging`, or by a plain `|| echo failed` under dash. It is ended before that write, so the failure is noted nowhere. A Python driver that logs a line, asks `tessellate status` and exits with 3 is ended too. A regression of c57f5305.

**Cause.** `forbids_write` in guard/hold.rs forbids each write to a ledger if the leave is empty, and no rehearsal notes such a write, so one that only the failure leads to earns none. dash keeps its own output at descriptor 10 during `RUN >out`, so the job's log is a ledger too. Read, and confirmed by the control.

**While it was open.** A fix was built in f06edb97: to forbid only a write that both rehearsals had made with the same bytes, and to take what a shell keeps at numbers from 10 for a log. This case held. But it gave [`dated-entry-in-an-open-ledger-notes-a-stopped-run`](dated-entry-in-an-open-ledger-notes-a-stopped-run.md) and [`ledger-at-a-high-number-notes-a-stopped-run`](ledger-at-a-high-number-notes-a-stopped-run.md). A wrong answer is worse than this bug, so that fix was undone. Left to try: compare writes by file and order, and know a saved descriptor by `FD_CLOEXEC`.

**Fix.** Nothing reads a script any more: [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The case gives it, and the script then takes all of its steps.

**Test.** `tests/bugs/cases/failure-noted-in-an-open-log-is-lost`.
