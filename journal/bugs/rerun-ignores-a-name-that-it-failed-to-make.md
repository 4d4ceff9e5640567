# `rerun-ignores-a-name-that-it-failed-to-make`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a tool makes each part with O_EXCL, and skips one that is there. It skips a stale part1, and is stopped. The user deletes part1, and gives the command again. It should be refused, or make part1. It ends with status 0 and no warning, and part1 is missing.

**Cause.** only `open` to read (crates/origin/src/files/open.rs:60) and the `stat` family (look.rs:26) count as looking for a name. Read, and it fits the run.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/rerun-ignores-a-name-that-it-failed-to-make`.
