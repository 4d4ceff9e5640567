# `requeue-loses-what-later-steps-write`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** in a real Slurm, a script has `{ echo header; tessellate run -- a; tessellate run -- b; echo trailer; } >result`. `exec >result` and `for ...; done >result` are alike. The script's node is lost during a, and the job is requeued. Slurm says COMPLETED, but the result ends with a's output. What the later steps wrote is in no file. A warning says only that a new file takes the name.

**Cause.** crates/rollback/src/restore/given.rs:76. If an earlier launcher may be alive, the output gets a new inode, though the script still has the old one and writes on. Line 109 asks `is_written_by_parent` for the other way of getting a new inode, and this one does not. Read, and the warning confirms the branch.

**Fix.** The job halts if its output would need a new inode for fear of a launcher on another machine, its parent has the file open, and it runs under a scheduler or the file had a header.

**Cost.** Such a requeue waits for a person to say that the old launcher has gone.

**Test.** `tests/bugs/cases/requeue-loses-what-later-steps-write`.
