# `resume >out` emptied a finished job's large output

It showed as [with a small one](resume-empties-a-finished-jobs-output.md), and has that cause and that fix. Its copy must last until the stores have been emptied.

**Test.** `tests/bugs/cases/resume-empties-a-large-finished-output`.
