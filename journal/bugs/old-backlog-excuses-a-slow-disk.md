# A crawling disk passed every trial on a busy host

**Found by** the model that mended the stores, when `slow-disk-holds-up-all-checkpoints` failed under load. It had failed once before, with no cause found.

**Showed.** A disk of 500 kB/s was not left out, and no checkpoint came in 90 s.

**Cause.** By the arithmetic, and not confirmed by a trace: a store is credited with all that its drafts may have yet to write, which there is over 128 MiB. So it is condemned only if the middle
store writes its sample in 0.1 s. It got the same credit at each later trial, though it had had that backlog for a minute.

**Fix.** A store says how long it has had its backlog, and the credit shrinks by what a disk of the least speed would have written since. A host on which sound disks take over about half a second can still fail that case.

**Test.** `the_same_backlog_is_no_excuse_for_ever`.
