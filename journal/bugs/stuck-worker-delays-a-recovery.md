# `stuck-worker-delays-a-recovery`

**Found by** the promise check, in two trials of `frozen-store-then-loss`.

**Showed.** One node's disk was stuck and left out, and another node was killed. Threads ran again after 17 s, where 10 are promised. Small cases took 8 or 9 s, since their disk had not stuck under a write of the worker's own.

**Cause.** Such a worker outlives `SIGKILL`. Its daemon did not report its end, so the launcher waited out its lease. The daemon then gave it another 8 s to free its memory, before starting the next.

**Fix.** A killed worker whose remaining threads have all been in state D for half a second can never run again, and `process_mrelease` has freed its memory. The daemon reports it as ended, and reaps it later.

**Cost.** None.

**Test.** `tests/bugs/cases/stuck-worker-delays-a-recovery`.
