# A takeover stranded a link made since the checkpoint

**Showed.** Another process linked a file of the job's after the checkpoint. A takeover gave the file a new inode, and that link kept the partial content.

**Cause.** Only the count of links at the cut was looked at.

**Fix.** A takeover counts the file's links now, less those that the job and restores have made. If any is left, the file keeps its inode, as one with older links does.

**Test.** `tests/bugs/cases/takeover-strands-a-link-made-since`.

**Cost.** In that case a paused launcher on the same machine is killed, and one that may be alive elsewhere halts the takeover.
