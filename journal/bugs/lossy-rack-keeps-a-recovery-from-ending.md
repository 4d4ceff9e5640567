# `lossy-rack-keeps-a-recovery-from-ending`

**Found by** a test of many nodes and threads.

**Showed.** The uplink of a rack with 8 of 24 nodes begins to lose 30% of its packets, as with a bad optic. The other 16 and the launcher are sound, and have a copy of everything. The job should go on with them, as it does within 16 s if that uplink is cut. It made 0 to 3 rounds in four minutes, for three a second before, and was still recovering. Each attempt takes about a minute, and leaves out one or two of the rack, and others of them are taken in again. With 8 of 32 nodes no thread ran for 150 s, when the test was ended. With 4 of 12 it took 139 s. At 15% it only crawls.

**Cause.** Each epoch takes every node that answers that one roll call (crates/launcher/src/commit/opening.rs, `open`), which a lossy one mostly does. Any call to it that then times out fails the whole opening, or the load, after 5 to 10 s or more, and blames only that one node. It needs three strikes (crates/launcher/src/pool/choice.rs:12), so eight nodes need up to 24 attempts. `sides` probes once, so it finds only a random part of the rack. The rule for slow nodes needs one or two minutes of running threads, for each node in turn. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/lossy-rack-keeps-a-recovery-from-ending`.
