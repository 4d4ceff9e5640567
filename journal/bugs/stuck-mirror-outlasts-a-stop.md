# A stuck mirror outlasted a stop

**Showed.** With one node's own disk stuck, a stop took longer than the 30 s that Slurm allows, so it lost the work since the last checkpoint.

**Cause.** A silent mirror was not chosen, but it was still surveyed, marked and swept, and each of those waited 10 s.

**Fix.** It is [left out](one-bad-mirror-stops-all-commits.md), like one that fails.

**Test.** `tests/bugs/cases/stuck-mirror-outlasts-a-stop`.
