# `rerun-puts-a-used-up-input-over-the-new-one`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A program reads its input and deletes it, as `gunzip` does. The launcher is killed before any checkpoint. The next input is moved to that name, and the command is given again. It says "starting afresh", puts the old input over the new one, and answers for the old with status 0. The new one is nowhere.

**Cause.** A fresh start (crates/launcher/src/resume.rs:185) undoes the log, and has no checkpoint to compare inputs with. crates/rollback/src/restore/names.rs:73 replaces whatever has the name, as in rollback-destroys-anothers-new-file-at-a-freed-name. Confirmed by the fix.

**Fix.** When the program is to begin again, a name that has another's file is left to it, and the old input is set aside. So is a file left that the job had emptied, and that another has since rewritten.

**Cost.** None.

**Test.** `tests/bugs/cases/rerun-puts-a-used-up-input-over-the-new-one`.
