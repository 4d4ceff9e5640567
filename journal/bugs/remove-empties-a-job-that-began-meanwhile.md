# `remove-empties-a-job-that-began-meanwhile`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** `remove` of a stopped job waits some seconds for a silent node. Meanwhile `run` begins afresh in that directory, and confirms a checkpoint. One of them should wait or be refused. `remove` then deletes the new job's record, undo log and stores, and gives 0. The job halts for good.

**Cause.** launcher/src/remove.rs:59 clears the directory long after it has ended the record, and never takes the lock of JobDir::claim. Only read.

**Fix.** `remove` holds the directory's lock, so `run` is refused meanwhile. Where that lock does not reach, it clears nothing if another job or launcher has appeared. `jobs --remove-older-than` looks at each age again just before.

**Cost.** A `run` during a `remove` of its directory gives 125.

**Test.** `tests/bugs/cases/remove-empties-a-job-that-began-meanwhile`.
