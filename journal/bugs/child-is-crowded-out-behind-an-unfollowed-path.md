# A child was crowded out behind a path that is not followed

**Showed.** A child wrote to the job's own disk through `/dev/fd/9` or `/proc/self/cwd`. A checkpoint had taken the room, the write failed, and the job exited 0.

**Cause.** [A disk is judged only if a child writes there](child-halts-for-a-disk-it-never-uses.md), but nothing was reported under `/dev`, `/proc`, `/etc` and the machine's other directories.

**Fix.** Such a write is reported too, unless it is to `/dev/null` or `/dev/tty`. From then on every disk is judged.

**Test.** `tests/bugs/cases/child-is-crowded-out-behind-an-unfollowed-path`.
