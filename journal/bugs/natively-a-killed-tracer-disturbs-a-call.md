# `natively-a-killed-tracer-disturbs-a-call`

**Shows** that the limit [`adopt-killed-early-disturbs-a-call`](adopt-killed-early-disturbs-a-call.md) is Linux's too, with no Tessellate. It fails if Linux does better.

**Seen.** A tracer that stops the same program and is killed leaves it a short count. After a signal that comes just before its `pause`, the handler runs and the call waits on, which is all that the program sees of the other half. No native stop makes a `pause` that has begun miss a signal.

**Test.** `tests/bugs/cases/natively-a-killed-tracer-disturbs-a-call`.
