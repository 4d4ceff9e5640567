# `natively-a-warning-ends-a-scripts-wait`

**No bug of ours.** The script and signals of [warning-ends-a-scripts-wait-before-its-run](warning-ends-a-scripts-wait-before-its-run.md), with no Tessellate, give status 0, the marker and 30 of 60 lines.

**Test.** `tests/bugs/cases/natively-a-warning-ends-a-scripts-wait`.
