# `same-command-empties-a-log-that-had-no-room`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** With `2>err`, a job writes a count there, and more than half of the room that is free in its directory. It is stopped, and the same command empties the file. There is a warning, but the status is 0, and the count is nowhere.

**Cause.** crates/streams/src/errors/copy.rs keeps no copy that large, and the shell empties the file before the launcher starts.

**Fix.** The same command is refused, so no run ends with status 0 and without the count. The shell has destroyed the only copy, as it would natively, and a fresh start says it all again. `resume` goes on without it, and warns.

**Test.** `tests/bugs/cases/same-command-empties-a-log-that-had-no-room`.
