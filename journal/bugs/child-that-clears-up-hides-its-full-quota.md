# `child-that-clears-up-hides-its-full-quota`

**Found by** a model that fixed [the same for one block](freed-block-hides-a-childs-full-quota.md).

**Showed.** What we keep for a rollback took a part of a quota. A child's write failed for that, the child freed some room, and the program ignored its status. The job gave 0 with that output cut short.

**Cause.** `statvfs` does not show a quota, so only a trial write at the child's end told of one.

| Option | Why not, or why |
|---|---|
| A larger trial | The child can free any amount, even more than it wrote |
| Let the spare log go before a child starts | That leaves the undo directory and the stores |
| Ask `quotactl` | NFS does not answer, and a refused `fallocate` leaves no trace |
| See each call's result | Exact, and the tracer already stops there. It adds one `PTRACE_GETREGS` to each call |

**Fix.** `sys/child/shortage.rs` looks at the end of each call of a followed child's. The job halts if one finds no room on a file system that may hold the job's directory, a store or the spare. That is:

- `ENOSPC` or `EDQUOT`, but for a device and for the calls that mean a limit of the kernel's by it.
- A short write to a file, unless `ulimit -f` explains it. The child may never make the next one, which would fail.
- A short `sendfile` or `copy_file_range` with bytes left, if the process ends without another. These are short for other reasons too.
- `SIGBUS` at a mapped page within its file, or [a call that stops at one](short-read-into-a-mapping-hides-a-childs-full-quota.md).

The trial writes are gone, and with them a sync at each child's end. [A child that is not followed](unfollowed-child-hides-its-full-quota.md) has its own rule.

**Test.** `tests/bugs/cases/child-that-clears-up-hides-its-full-quota`.
