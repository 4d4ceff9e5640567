# `old-launchers-child-writes-after-a-takeover`

**Found by** a review of the manual's limits.

**Showed.** A launcher is paused while a child that it does not follow is at work, and one on another machine takes over with `--rerun-children`. The job ends with status 0. The first child then adds to the finished result.

**Cause.** A successor kills the children only on its own machine. The helper that kills them on theirs waited for the launcher's death.

**Fix.** That helper also looks at the undo directory four times a second, and kills them once a later epoch's fence is there. A successor waits 2 s for that, if a child has run and its launcher may be alive elsewhere.
To stop them whenever the launcher's lease lapses was not built: every slow disk would then show in the program as a stopped child.

A call that is already inside the kernel of a frozen machine can still land, and so can the first calls of a child that wakes with that machine. Only the file server could refuse those, and neither NFS nor Lustre lets a user have it do so.

**Cost.** Those 2 s in such a takeover, and eight calls a second in a job that has started a child.

**Test.** `tests/bugs/cases/old-launchers-child-writes-after-a-takeover`.
