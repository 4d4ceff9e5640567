# `rerun-takes-an-optional-input-for-an-awaited-file`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** for each chromosome, a tool uses the file `mask` if that is there. It is stopped after the first, since the user forgot the mask. The user adds it, and gives the command again. It should be refused. It ends with status 0 and no warning, with one chromosome masked and the other not. No native run of that command gives this answer.

**Cause.** a name that was tested, or looked for twice, counts as awaited (crates/origin/src/files/observed.rs:148, crates/identity/src/searches.rs:83). `check_awaited` (crates/identity/src/check.rs:103) then takes any later look for proof that the job was only waiting. Read, and the control confirms it. docs/launching.md describes the rule, but not that it can mix two answers.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/rerun-takes-an-optional-input-for-an-awaited-file`.
