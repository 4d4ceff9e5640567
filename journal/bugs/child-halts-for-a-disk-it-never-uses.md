# A child halted the job for a disk that it never used

**Showed.** The job's directory had under 160 MiB free. A child sent more than that through a pipe, or to another disk, and the job halted.

**Cause.** [The watch on the disks](checkpoint-crowds-out-a-childs-output.md) held every byte that a child wrote against the room on the job's own disk.

**Fix.** A job with a directory follows its children, so it knows where they write. A disk is judged only if it may share room with a file that a child has changed or was given open to write.
A file without a name (`O_TMPFILE`) now counts as a write to its directory. If a child was not followed, or wrote by [a path that is not](child-is-crowded-out-behind-an-unfollowed-path.md), every disk is judged as before.

**Test.** `tests/bugs/cases/child-halts-for-a-disk-it-never-uses`.
