# `make-keeps-half-a-target-outside-a-scheduler`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** With no scheduler, a recipe's run is stopped by SIGTERM. make keeps the half target, and the next make gives 0 with 30 of 60 lines. Natively the tool dies of the signal, and make deletes the target.

**Cause.** The launcher exits with 143. The fix of make-keeps-a-stopped-runs-half-target is in the guard, which only a batch script has (crates/hosts/src/guard/mod.rs:45). Read, and the control fits.

**Fix.** An unfinished run whose parent is `make` dies of SIGTERM. A shell between the two hides that, as it does natively.

**Cost.** `make` says "Terminated" for a halt too.

**Test.** `tests/bugs/cases/make-keeps-half-a-target-outside-a-scheduler`.
