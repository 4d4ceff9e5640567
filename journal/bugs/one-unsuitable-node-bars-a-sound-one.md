# `one-unsuitable-node-bars-a-sound-one`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** Two of five nodes restart together. One comes back without userfaultfd. The job says "trying without" of both, with that one's error, and never tries the sound one again.

**Cause.** `turn_newcomers_away` (crates/launcher/src/driver.rs:276) bars every node that was not in the last epoch, for good (crates/launcher/src/pool/choice.rs:121). Confirmed by the messages.

**Fix.** If the error names a newcomer, only that one is turned away.

**Cost.** None.

**Test.** `tests/bugs/cases/one-unsuitable-node-bars-a-sound-one`.
