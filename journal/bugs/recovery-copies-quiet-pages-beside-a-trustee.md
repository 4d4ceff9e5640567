# `recovery-copies-quiet-pages-beside-a-trustee`

**Found by** a check of a record against the promises.

**Showed.** REGRESSION. One thread builds a table of 72% of a node, and a thread on the other node reads it. After a checkpoint, the first node's worker is killed. While that node loads the table again, the other holds its old copy in a trustee, and fetches a second one, up to half of its budget. So it has 123% of the budget. The default budget is 85% of what is free or granted, so that is 105% of the machine or of Slurm's cgroup. The load must last some seconds, as a large one does. Here the launcher is paused for 4 s to that end. With no pause, 77 to 104% were seen.

**Cause.** The placer ticks while a worker loads. With no thread awake the job looks serial, so crates/policy/src/placement/ahead.rs:57 wants quiet pages sent, and `ask` in crates/worker/src/placement/ahead.rs takes them until `frames.reserved()` is half of the budget. That count leaves out the trustee's pages, and `are_usable` in crates/launcher/src/epoch/start/keeping.rs assumes that a node gets only its own shares. The copies are also wasted: the trustee had them. Read, and confirmed by the control.

**Fix.** [Quiet pages](../several-nodes/quiet-pages.md) are deleted, since they had shown no gain on two real programs. The last commit that has them is 4890b782. Nothing else fetches pages before the threads run.

**Cost.** A large table that one thread has built is copied only once its readers miss it, as in 0.3.0.

**Test.** `tests/bugs/cases/recovery-copies-quiet-pages-beside-a-trustee`.
