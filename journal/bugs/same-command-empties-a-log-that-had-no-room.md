# `same-command-empties-a-log-that-had-no-room`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** With `2>err`, a job writes a count there, and more than half of the room that is free in its directory. It is stopped, and the same command empties the file. There is a warning, but the status is 0, and the count is nowhere.

**Cause.** crates/streams/src/errors/copy.rs keeps no copy that large, and the shell empties the file before the launcher starts.

**Open.** No fix is possible. The shell has destroyed the only copy before the launcher starts, and there was no room for another. To refuse the command would bring nothing back, and would end a job for the sake of its log, though the manual says that standard error may be anything.

**Test.** `tests/bugs/cases/same-command-empties-a-log-that-had-no-room`.
