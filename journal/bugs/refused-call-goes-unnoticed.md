# `refused-call-goes-unnoticed`

**Found by** a model that fixed the bugs of processes.

**Showed.** A program did not check `madvise(MADV_REMOVE)`, and printed old data, with a warning and status 0.

**Cause.** Every refusal went back to the program.

**Fix.** Only those [on a list](../linux/refusals.md) do. Any other halts the job.

**Cost.** That halt. `TESSELLATE_ALLOW_REFUSALS=1` goes on.

**Test.** `tests/bugs/cases/refused-call-goes-unnoticed`.
