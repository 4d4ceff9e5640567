# A killed resume tied the job to the wrong nodes

**Showed.** A resume on other nodes was killed while it started. The old nodes had both copies, and could not go on without half of the others.

**Cause.** An epoch's members became the job's only roll when it was opened. A launcher that gave up undid that, but one that was killed could not.

**Fix.** A launcher that comes with new nodes marks them and half of the old ones as before, but swaps the roll only when all is loaded and threads are about to run. To the protocol that is a slow
launcher, which the recovery model has always had. It now also checks a restore before the swap. Until the job has gone on, `--from-copies` still needs the new nodes after such a kill.

**Test.** `tests/bugs/cases/killed-resume-ties-job-to-the-wrong-nodes`.

**Cost.** One more write of the record. Half of the old nodes are needed until threads run, and not only until the epoch is open.
