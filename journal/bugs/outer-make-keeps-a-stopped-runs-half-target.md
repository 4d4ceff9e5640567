# `outer-make-keeps-a-stopped-runs-half-target`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** In a batch job a recipe calls another make, whose run is stopped by the scheduler's warning. The outer make keeps its half target. The next submission gives 0 with 30 of 60 lines. A single make does so too if the run has --script-checks-status.

**Cause.** crates/hosts/src/guard/end.rs:62 signals only the nearest make. Read, and the control fits.

**Fix.** Every `make` up to the script is signalled.

**Cost.** A retry between two makes is ended with the outer one.

**Test.** `tests/bugs/cases/outer-make-keeps-a-stopped-runs-half-target`.
