# `fresh-start-keeps-a-link-that-a-command-repointed`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program reads through the user's link `in`, and has `ln -sf` point it at the next sample. The launcher is killed. The same command, with --rerun-children, leaves the command's link, so the second sample is read twice: status 0 with 4, where Linux gives 3. Not a regression.

**Cause.** The job itself never changed that name, so restore/others.rs `may_be_unlogged_work` is not asked. Not confirmed.

**Before the fix.** No fix has been built. A fresh start could be refused if a command has changed a link that the job had followed.

**Fix.** A link that the job has followed is logged before a command changes it.

**Test.** `tests/bugs/cases/fresh-start-keeps-a-link-that-a-command-repointed`.
