# An import hid a listing under `PYTHONPATH`

**Showed.** As `import-hides-a-scripts-listing`, with `PYTHONPATH` set, or with `-I`.

**Cause.** An import that begins in a directory which Python knew at its start looked like the rest of a search.

**Fix.** [Every name in a listing counts](../failures/same-command.md), whoever listed it and why, but for our own and the job's logs.

**Test.** `tests/bugs/cases/import-hides-a-listing-under-pythonpath`.

**Cost.** Any new file there has the same command refused. `tessellate resume` and a requeue go on.
