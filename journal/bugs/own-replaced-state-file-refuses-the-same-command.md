# `own-replaced-state-file-refuses-the-same-command`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** a job reads a file that was there before it, and replaces it by write and rename, once before a checkpoint and once after. Its launcher is killed. The same command is refused: "state has changed since the job read it". No other process has touched it. `resume` goes on.

**Cause.** the name leads to a file that the job made after the cut. That is accepted only if the old one has a kept link (crates/rollback/src/restore/inputs.rs:124), which it seems to lack if the checkpoint holds its content. Read, and the message fits.

**Fix.** It has the cause and the fix of [own-saved-state-refuses-the-same-command](own-saved-state-refuses-the-same-command.md).

**Test.** `tests/bugs/cases/own-replaced-state-file-refuses-the-same-command`.
