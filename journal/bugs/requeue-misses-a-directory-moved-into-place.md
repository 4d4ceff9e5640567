# `requeue-misses-a-directory-moved-into-place`

**Found by** a test of the fix that holds a requeue to listed names.

**Showed.** A batch script moves a staged directory of samples into place, and runs a program that lists it. After a requeue the staged one has one more sample. The run goes on with the old listing, and gives 0 without that sample.

**Cause.** `may_be_scripts_doing` (crates/identity/src/check.rs:71) looks only at the new name's own time of change. A rename of a directory above it leaves that as it was. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/requeue-misses-a-directory-moved-into-place`.
