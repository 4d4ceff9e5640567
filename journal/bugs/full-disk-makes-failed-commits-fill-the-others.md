# `full-disk-makes-failed-commits-fill-the-others`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** One disk of three is full for a while, from before the first checkpoint. Each attempt then fails as it marks that store, and is kept whole on the others. They fill up with copies of the heap. The first disk is then emptied, so checkpoints should go on. None ever commits, since the other disks are full for good. A stop then throws away the whole run. This is failed-commits-fill-the-stores-for-good by another road.

**Cause.** crates/protocol/src/commit/leader.rs:246 keeps every attempt that got as far as its marks, until a commit succeeds. The guard at crates/launcher/src/epoch/rounds/take.rs:52 asks only whether the record can be written, and not whether the stores can be marked. Read, and the outcome fits.

**Fix.** A store that cannot take a mark is left out. Where it cannot be spared, no new attempt is begun while one is in doubt, until every holder has shown that it can write its ledger.

**Test.** `tests/bugs/cases/full-disk-makes-failed-commits-fill-the-others`.
