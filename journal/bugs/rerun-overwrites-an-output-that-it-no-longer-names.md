# `rerun-overwrites-an-output-that-it-no-longer-names`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a job with `>out` is stopped. Another job then writes its whole result to `out`, with status 0. To keep that, the user gives the first command again with `>second`. It ends with status 0, and `second` is right. But `out` has been turned back into the stopped job's half. The head of the finished result is in no file any more. Only its end beyond the old length is set aside. Natively that command never touches `out`.

**Cause.** crates/rollback/src/restore/given.rs:130-133 builds a "twin" of the old file under its old name, whatever has that name now. docs/files-and-failures.md says so only of `resume`. Confirmed by the fix.

**Fix.** When the output goes on into another file, the old one goes back only if it is as the job left it.

**Cost.** None.

**Test.** `tests/bugs/cases/rerun-overwrites-an-output-that-it-no-longer-names`.
