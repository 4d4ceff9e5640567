# `natively-a-redirection-empties-a-finished-output`

No bug of ours. It runs no Tessellate, and shows that [`resume-empties-an-output-at-the-last-instant`](resume-empties-an-output-at-the-last-instant.md) happens natively too.

**Shows.** A program is killed in its very last call, with its output whole. A second command that is given that file by `>` finds it empty when it starts. With `>>` it stays.

**Test.** `tests/bugs/cases/natively-a-redirection-empties-a-finished-output`.
