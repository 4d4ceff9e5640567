# `refused-second-command-leaves-a-hole-in-the-output`

**Found by** a check of a record against the promises.

**Showed.** `tessellate run ... >out` is running, and has a confirmed checkpoint. Its user, who takes it for stopped, gives the same command again. The shell empties `out`, and that command is refused: "another job is running there; wait for it". The job then ends with status 0 and no warning, and all that it had printed before is NUL bytes. Its checkpoint had those bytes, and is discarded. A stop saves the hole too. Natively the second run fills the file again.

**Cause.** crates/origin/src/files/abroad.rs:116 `Heads::watch` looks after the outputs only in a launcher that stands in for another. So no other notices that its output has been emptied. Only read. `standby-saves-the-output-that-the-shell-emptied` was the same bug in a standby.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/refused-second-command-leaves-a-hole-in-the-output`.
