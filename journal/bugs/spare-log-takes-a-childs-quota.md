# `spare-log-takes-a-childs-quota`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** A job works in a home directory with a quota of 50 MiB, on a large file system. Its own directory is elsewhere. The program deletes its input of 8 MiB, and has a child write 46 MiB. Natively that fits. Here the spare undo log has copied the input into the same quota. The child's write fails, and the job gives 0 with its output cut short. This is the remainder that tests/bugs/cases/spare-log-crowds-out-output/fix.md admits.

**Cause.** The spare gives way to a child only if `statvfs` shows under 1 GiB (crates/rollback/src/log/spare.rs:90), and a user's quota does not show there. The trial write that tells of a quota is made only in the undo directory (crates/origin/src/files/crowding.rs:140 to 142). Confirmed by the fix.

**Fix.** A trial write was made beside the spare too, at the cost of a sync. [An exact rule](child-that-clears-up-hides-its-full-quota.md) has replaced it.

**Test.** `tests/bugs/cases/spare-log-takes-a-childs-quota`.
