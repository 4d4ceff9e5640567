# `adoption-confirms-closed-files-that-were-never-synced`

**Found by** the model that fixed [`fuse-is-never-asked-to-sync`](fuse-is-never-asked-to-sync.md).

**Showed.** A process had written and closed a file on FUSE. Its adoption's checkpoint counted, and that file was never synced.

**Cause.** Nothing names such a file, and `syncfs` proves nothing on FUSE, and tells of no failure on overlayfs.

**Fix.** The adoption is refused, and the process runs on, if it works on such a file system, unless `TESSELLATE_TRUST_SYNCS=1` is set. To search a whole server for changed files could take hours.
[So it is for one where it has nothing open](adoption-passes-over-a-server-where-nothing-is-open.md).

**Test.** `tests/bugs/cases/adoption-confirms-closed-files-that-were-never-synced`.
