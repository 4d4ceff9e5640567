# `same-command-refuses-a-draft-renamed-over-an-old-result`

**Found by** a model that tested the operator's tools and power cuts, and wrote none of that code.

**Showed.** a job writes a draft, has a checkpoint, and renames the draft over an older result. Its launcher is killed. Nobody else has touched a file, so the same command should go on. It is refused: "result has changed since the job left it". No link or recovery is needed.

**Cause.** rollback/src/restore/inputs.rs:171, is_as_left, knows a file for the job's only if it is new or written since the cut, and not if it was only moved since. Only read.

**Fix.** A file that the job has moved to a name is compared with its own content at the cut, and not only with what had that name.

**Test.** `tests/bugs/cases/same-command-refuses-a-draft-renamed-over-an-old-result`.
