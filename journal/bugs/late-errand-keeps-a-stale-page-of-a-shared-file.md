# `late-errand-keeps-a-stale-page-of-a-shared-file`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** Threads read words under one mutex, some from a shared mapping of a file of 64 KiB. Just then the program starts a child, which rewrites other bytes of that file. Three seconds after the child has been waited for, pread gives the new bytes, and the mapping still gives the old. Status 0, and no warning.

**Cause.** A visit that is called back leaves its errand queued (crates/worker/src/visits/host.rs:97), and a freeze counts only guest threads (crates/worker/src/threads/mod.rs:226). So the errand reads the shared file (crates/worker/src/visits/errand.rs:59) after its pages have been discarded and before it is made direct (crates/linux/src/memory/shared_files.rs:155). Nothing looks for copies of a direct file, so that one stays. Read, and confirmed by the control.

**Fix.** A node confirms a freeze only when no errand is running there, and begins none until it is thawed (`ThreadTable::unless_frozen`). Waiting alone would not do, since a visitor from a node that has yet to stop may still arrive.

**Cost.** A freeze, and so a fork, waits for an errand's read of a file, as it does for a thread's.

**Test.** `tests/bugs/cases/late-errand-keeps-a-stale-page-of-a-shared-file`.
