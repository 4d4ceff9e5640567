# `drain` halted a job that barely fitted

**Showed.** A drain was accepted, and the job ran out of memory while it loaded.

**Cause.** The heap was compared with the bare sum of the budgets, but a node keeps room for pages on their way.

**Fix.** A drain must leave a sixteenth of the other nodes' memory free, which is where they start to evict.

**Test.** `tests/bugs/cases/drain-halts-a-job-that-barely-fits`.

**Cost.** A drain that would only just have fitted is refused.
