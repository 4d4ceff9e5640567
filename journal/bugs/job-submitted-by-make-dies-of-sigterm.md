# `job-submitted-by-make-dies-of-sigterm`

**Found by** a model that tested the four rules, and wrote none of them.

**Showed.** A job that a recipe had submitted died of SIGTERM, where it should give 125 or 143.

**Cause.** It inherited `MAKELEVEL`, so `slurmstepd` passed for `make`.

**Fix.** `make` and its recipe must be in the same batch job, or both in none.

**Test.** `tests/bugs/cases/job-submitted-by-make-dies-of-sigterm`.
