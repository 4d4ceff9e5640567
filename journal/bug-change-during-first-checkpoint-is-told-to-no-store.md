# change-during-first-checkpoint-is-told-to-no-store

**Showed.** The job changed an older file while its first checkpoint was being saved. Then its undo log and the spare were lost. `resume` warned, and made the change twice.

**Cause.** [The stores hear of the first such change after each cut](bug-lost-log-and-home-lose-what-job-first-changed.md), but the launcher named them only at the commit.
So this one was told to nobody, and neither were later ones until the next cut.

**Fix.** They are named before the cut.

**Test.** `tests/bugs/cases/change-during-first-checkpoint-is-told-to-no-store`.
