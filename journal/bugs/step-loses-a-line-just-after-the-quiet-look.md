# `step-loses-a-line-just-after-the-quiet-look`

**Found by** a check of a record against the promises.

**Showed.** On tmpfs, a script runs `{ job & step & } >out`. A worker is killed. The step is quiet for the rollback's 200 ms, and writes a line before the `ftruncate`, which strace delays. The line is neither in the file nor set aside, and the status is 0.

**Cause.** The rollback looked, and then cut. A lease does not keep out a process that shares the description.

**Fix.** The file is cut over a net: the pages in which the step's next write will land are pinned in a pipe, and outlive the cut. What has reached them is put back.
See [the decision](../failures/proofs-that-go-stale.md), which has why the output is not held, and the job does not halt.

**Cost.** For a moment the file ends in about 64 KiB of empty lines. The net takes 60 KiB. If a step that was quiet writes more in that instant, the rest is lost, and the job halts and says so.

**Test.** `tests/bugs/cases/step-loses-a-line-just-after-the-quiet-look`.
