# `standby-overlooks-an-emptied-output-beside-a-command`

**Found by** the model that fixed [`standby-halts-when-a-command-rewrites-the-output`](standby-halts-when-a-command-rewrites-the-output.md). It guards that fix, and no build had the bug.

**Showed.** Nothing. Had every change beside a command been excused, an output that another process empties meanwhile would pass.

**Cause.** A command's writes are not traced.

**Fix.** An output that is then empty, or begins with a hole, still halts the job. So does any change if the command only appends.

**Cost.** None.

**Test.** `tests/bugs/cases/standby-overlooks-an-emptied-output-beside-a-command`.
