# A takeover did not wait after a slow start

**Showed.** When the new nodes took 10 s to start, the old launcher's threads ran beside the new ones.

**Cause.** The predecessor's term was counted from before the nodes were started, and not from the claim.

**Fix.** It is counted from the claim.

**Test.** `tests/bugs/cases/takeover-does-not-wait-after-a-slow-start`. It first failed wrongly about one time in ten, when the checkpoint held a time that
the thread had read and not yet printed. It now takes the first time that was read after the resume, less one tick.

**Cost.** Such a takeover takes longer, by the time that its nodes take to start.
