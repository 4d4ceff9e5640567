# `upgraded-script-gives-0-over-a-stopped-run`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A --binary script skips a step whose output exists. The release of format 2 is stopped in that step, and this release is given the same command. It should give 125, and name the stopped run. The script makes its result from half an output, and the status is 0, with no warning.

**Cause.** `ensure_none_lies_stopped` (crates/tessellate/src/wrapper.rs:57) finds runs by `Status::script` (crates/tessellate/src/jobs.rs, `of_script`), which formats 1 and 2 lack. crates/formats/src/steps/from_2.rs:13 makes it `None`, which says "of no script" and not "unknown". Read, and the control fits.

**Fix.** An unfinished job of an earlier release that names no script counts as this script's, if it lies where the script keeps its runs and `--binary` names its program.

**Cost.** So does such a job that was started by itself.

**Test.** `tests/bugs/cases/upgraded-script-gives-0-over-a-stopped-run`.
