# `make-keeps-half-a-target-of-a-recipe-that-heeds`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** Outside a scheduler, a recipe is `RUN >$@ || { echo failed; exit 1; }`. A worker is killed and the job halts. make keeps 30 of 60 lines, and the next make gives 0.

**Cause.** guard/recipe.rs leaves a recipe alone if it may act on the status, and make deletes a target only after a signal.

**While it was open.** Ending every recipe was built. This case then held, but `until RUN >$@; do ...; done` and the wrapper of `make-kills-a-wrapper-that-would-retry` were ended before their retries. Natively `make` keeps the target of such a recipe too, whenever its program fails. Left to try: a guard outside schedulers, which turns the recipe's failure into a signal.

**Fix.** Now [an unfinished run never returns to its script](../operating/ending-a-script.md), so the script takes no next step.

**Test.** `tests/bugs/cases/make-keeps-half-a-target-of-a-recipe-that-heeds`.
