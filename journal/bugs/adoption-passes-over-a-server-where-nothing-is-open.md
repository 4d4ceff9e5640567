# `adoption-passes-over-a-server-where-nothing-is-open`

**Found by** reading the fix of [`adoption-confirms-closed-files-that-were-never-synced`](adoption-confirms-closed-files-that-were-never-synced.md), which left it to the user.

**Showed.** A process had written and closed a file on FUSE, and had nothing open there. Its adoption's checkpoint counted. Had the machine then been lost, the job would have gone on without that file's bytes.

**Cause.** Only the file systems of its directory and its open files were asked about.

**Fix.** Any mount that it could write to counts, unless it is a local disk, which is synced, or keeps nothing for good. The adoption is refused unless `TESSELLATE_TRUST_SYNCS=1` is set.
That is decided from `mountinfo` alone, so a dead server cannot hold it up. A kind of file system that we do not know is refused. NFS is synced instead, and refused only if it does not answer; no case covers that.

| Weighed, and not built | Why not |
|---|---|
| Search the mount for what has changed since the process began | It may take hours, and the server's clock and times are not ours to trust |
| Sync every file there | As slow, and opening a file may fetch it |

**Cost.** On a desktop with `gvfs`, or a machine with Lustre mounted, every adoption needs that variable.

**Test.** `tests/bugs/cases/adoption-passes-over-a-server-where-nothing-is-open`.
