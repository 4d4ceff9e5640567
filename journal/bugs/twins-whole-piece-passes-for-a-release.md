# `twins-whole-piece-passes-for-a-release`

**Found by** a check of a record against the promises.

**Showed.** The launcher is killed just before it writes to a log. Another run of the same program, which is still at work, appends its first 4 KiB to that log, as stdio does. The same command takes those for its own, never writes them, and gives 0 with no warning.

**Cause.** `reached` (crates/streams/src/log.rs:58) doubts a piece only if the log also has the bytes that follow it. Read, and the control confirms it.

**Fix.** Only the launcher's note proves that bytes in a log are its own. The log can now show only that the write in doubt was *not* made, or that a crash has taken earlier ones. If it has those bytes, the job halts and asks. The note follows the write at once, and no longer waits for the log's sync, which was most of the time in doubt.

**Tried.** No call makes a write and its note one step. `sendfile` and `splice` store their offset even under SIGKILL, and that could lie in a mapping of the note, but both refuse a file that is open to append. The log's time of change would only narrow the doubt.

**Cost.** A halt, if the launcher is killed inside a write to a log, or its machine goes down during a release of which the log has more than the last note that reached the disk. Both used to go on, if the last piece found had 4,096 bytes.

**Test.** `tests/bugs/cases/twins-whole-piece-passes-for-a-release`.
