# lost-log-halts-for-good-at-file-with-other-links

**Showed.** Without the undo log, `resume` halted at a written file that had another hard link. Its remedy, to remove `launcher-*`, changed nothing.

**Cause.** The launchers' signs of life go with the log, so an earlier one was always taken to be alive.

**Fix.** That doubt is now a sign of its own, `launcher-unknown`, which the user can remove.

**Test.** `tests/bugs/cases/lost-log-halts-for-good-at-file-with-other-links`.
