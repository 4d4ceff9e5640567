# `six-losses-in-one-recovery-halt-the-job`

**Found by** a model that tested the core and wrote none of it.

**Showed.** Seven of 16 machines go down one after another, each while the job is loading after the last, as when a rack is shut down or machines are restarted in turn. Nine are left, with a copy of everything and room for it. The job should go on with those, as it does if the same seven go at once. It halts at the sixth, with status 125: "cannot recover: it has failed again and again", and lies idle until somebody resumes it. First seen with 1,024 threads on 32 nodes, of which ten were restarted blindly, 0.7 s apart. A heap of 240 GB loads for far longer, so losses that are tens of seconds apart should do it there.

**Cause.** crates/launcher/src/driver.rs:24 and :223 count every epoch that ends before threads run, and the one before those, whatever ended it. The sixth halts the job (:246), though each had another cause, which is gone. Read, and it agrees with the message and the count. split-between-nodes-halts-the-job meets the same limit, but a cure that only spares quarrels would leave this.

**Fix.** An attempt to recover is not counted if it was ended by a node's first failure since the last checkpoint.

**Cost.** A fault that kills every worker takes up to one more attempt for each node to halt the job.

**Test.** `tests/bugs/cases/six-losses-in-one-recovery-halt-the-job`.
