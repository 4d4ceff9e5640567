# `recipes-reader-makes-a-half-target-after-make-has-gone`

**Found by** a model that tested the four rules, and wrote none of them.

**Showed.** With no scheduler, `RUN | samtools sort -o $@` made a well-formed half target after `make` had gone, and the next `make` took it for whole.

**Cause.** A recipe had its own small way of being ended, which killed only the run's ancestors.

**Fix.** A recipe gets the guard that a batch script has. Its shell is killed last, so that `make` deletes whatever has been made.

**Test.** `tests/bugs/cases/recipes-reader-makes-a-half-target-after-make-has-gone`.
