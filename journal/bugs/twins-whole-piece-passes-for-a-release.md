# `twins-whole-piece-passes-for-a-release`

**Found by** a check of a record against the promises.

**Showed.** The launcher is killed just before it writes to a log. Another run of the same program, which is still at work, appends its first 4 KiB to that log, as stdio does. The same command takes those for its own, never writes them, and gives 0 with no warning.

**Cause.** `reached` (crates/streams/src/log.rs:58) doubts a piece only if the log also has the bytes that follow it. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/twins-whole-piece-passes-for-a-release`.
