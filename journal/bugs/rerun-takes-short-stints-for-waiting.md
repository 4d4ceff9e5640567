# `rerun-takes-short-stints-for-waiting`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A tool looks for an optional mask before each few milliseconds of work, and keeps its results in memory. The mask is added during a stop. The same command uses it for only the rest.

**Cause.** A thread counted as computing only if one turn between two looks took 1 s. The limit was so high because our own work on its calls counted too.

**Fix.** Time within calls no longer counts, and short turns add up. A thread may spend 0.2 ms for each call and 10 ms for each sleep. It has done without a name that it has lacked for a whole stint of 125 ms beyond that. Less work makes the same calls, in the same time, as a loop that waits.

**Cost.** A poller that computes for more than that needs `resume`.

**Test.** `tests/bugs/cases/rerun-takes-short-stints-for-waiting`.
