# `--binary` waited for ever for the shell's `tee`

**Showed.** `tessellate run --binary NAME -- SCRIPT 2> >(tee log)` never ended, neither after its script nor after a stop.

**Cause.** It waited for all of its children. The shell had started `tee` before it became Tessellate, and `tee` waited for Tessellate's end.

**Fix.** It waits only for the processes that it traces, which are the script and all that this starts.

**Test.** `tests/bugs/cases/binary-run-waits-for-the-shells-tee`.
