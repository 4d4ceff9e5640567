# `rerun-ignores-a-name-that-it-failed-to-make`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a tool makes each part with O_EXCL, and skips one that is there. It skips a stale part1, and is stopped. The user deletes part1, and gives the command again. It should be refused, or make part1. It ends with status 0 and no warning, and part1 is missing.

**Cause.** only `open` to read (crates/origin/src/files/open.rs:60) and the `stat` family (look.rs:26) count as looking for a name. Read, and it fits the run.

**Fix.** Every call that fails to make, open or change a name counts as a look for it. So does a child's attempt to make a name that is taken.

**Test.** `tests/bugs/cases/rerun-ignores-a-name-that-it-failed-to-make`.
