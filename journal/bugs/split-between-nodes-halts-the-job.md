# `split-between-nodes-halts-the-job`

**Found by** a model that wrote none of the code, testing network cuts.

**Showed.** Seven of 16 nodes cannot reach the other nine, as when a link between two racks fails. The launcher reaches all, and no machine or copy is lost. The job should go on with one side, or wait. After about 50 s it halts with status 125: "it has failed again and again". So do splits of 4 and 4, and of 6 and 4.

**Cause.** An attempt ends at its first complaint, so it teaches one quarrel and leaves out one node (crates/launcher/src/driver.rs:257, crates/launcher/src/pool/choice.rs:148). Each attempt is a false start, and the sixth halts the job (crates/launcher/src/driver.rs:24), though each got further. Read, and it agrees with the message and the time.

**Fix.** After a quarrel, both nodes try every other member at once (`steward::sides`). That shows both sides, and the smaller is left out.

**Cost.** Up to 3 s more for a recovery from a quarrel. A split in three takes two attempts.

**Test.** `tests/bugs/cases/split-between-nodes-halts-the-job`.
