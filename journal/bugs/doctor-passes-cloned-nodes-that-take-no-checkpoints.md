# `doctor-passes-cloned-nodes-that-take-no-checkpoints`

**Found by** a check of a record against the promises.

**Showed.** Three standing nodes are made from one image, in which the daemon has run once. Each has a disk of its own. `doctor` has no fault or warning, and says that there is room for checkpoints. But a job there takes none, so any lost worker ends it. Its warning says that two nodes "share a store", names neither, and gives no cure.

**Cause.** A store's file `identity` is copied with the image. crates/launcher/src/commit/roll_call.rs:66 takes equal identities for one store. crates/doctor/src/disk.rs does not report the identity, so `doctor` never compares them. Read, and confirmed by the control.

**Fix.** `doctor` compares the stores' identities, and two machines with the same one are a fault. That and the job's warning name the nodes, and the file to delete.

A copy is not given a new identity by itself, since a store that comes back from a backup must keep its own, and the two look alike from inside.

**Test.** `tests/bugs/cases/doctor-passes-cloned-nodes-that-take-no-checkpoints`.
