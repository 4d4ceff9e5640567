# `ledger-at-a-high-number-notes-a-stopped-run`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION of f06edb97. A script opens its list of finished samples by `exec {list}>>finished`, and ignores its run's status. The run is stopped. The sample is noted, and the next submission gives 0 with 30 of 60 lines.

**Cause.** guard/family.rs `ledgers` takes each of a shell's descriptors from 10 for a saved standard output. Read, and confirmed by the control.

**Fix.** That part of f06edb97 is undone.

**Cost.** [`failure-noted-in-an-open-log-is-lost`](failure-noted-in-an-open-log-is-lost.md) is open again.

**Test.** `tests/bugs/cases/ledger-at-a-high-number-notes-a-stopped-run`.
