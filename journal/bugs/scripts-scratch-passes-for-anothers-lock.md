# `scripts-scratch-passes-for-anothers-lock`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. A script does `mkdir -p tmp`. Its program clears that by `system("rm -rf tmp")`, makes it anew, and removes it after a checkpoint. The launcher is killed. The script went on before. Now it is refused each time: "the job had tmp ... as one has a lock".

**Cause.** rollback/src/tracker/renaming.rs, `note_if_cleared`, hears only of the program's own removals, so `may_be_scripts` in restore/turns.rs is false. Only read.

**Fix.** An older name that a child changes may be the script's too.

**Test.** `tests/bugs/cases/scripts-scratch-passes-for-anothers-lock`.
