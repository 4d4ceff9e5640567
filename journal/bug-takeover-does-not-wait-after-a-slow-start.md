# A takeover did not wait after a slow start

**Showed.** When the new nodes took 10 s to start, the old launcher's threads ran beside the new ones.

**Cause.** The predecessor's term was counted from before the nodes were started, and not from the claim.

**Fix.** It is counted from the claim.

**Test.** `tests/bugs/cases/takeover-does-not-wait-after-a-slow-start`.

**Cost.** Such a takeover takes longer, by the time that its nodes take to start.
