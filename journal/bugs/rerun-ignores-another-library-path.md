# A rerun ignored another library path

**Showed.** With another `PATH`, `LD_LIBRARY_PATH` or `TZ`, the same command gave the old answer.

**Cause.** They were listed as following the login.

**Fix.** [Any variable that differs](../failures/same-command.md) has the same command refused, but for those of the login and the allocation.

**Test.** `tests/bugs/cases/rerun-ignores-another-library-path`.

**Cost.** Load the same modules before you give the command again, or use `tessellate resume`.
