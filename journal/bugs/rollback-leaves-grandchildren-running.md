# rollback-leaves-grandchildren-running

**Showed.** After a rollback, the old epoch's pipeline wrote into the new one's output. It also outlived `kill -9`.

**Cause.** Only the child's own pid was killed.

**Fix.** Each child gets a hard limit on file locks that is special to its job and epoch. That is inherited, cannot be raised, and shows in `/proc`. All that have it are stopped, then killed, before files go back. A reaper does the same if the launcher dies, and so does the next launcher on that machine. A subreaper would not do: it cannot tell these orphans from those of `ssh` and of local nodes, and it dies with the launcher.

**Test.** `tests/bugs/cases/rollback-leaves-grandchildren-running`.

**Cost.** `ulimit -x` shows a huge number in a child. Each restore reads `/proc` once. A descendant that has the right to raise its limits, and does, is not found.
