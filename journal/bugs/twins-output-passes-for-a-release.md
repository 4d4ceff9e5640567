# `twins-output-passes-for-a-release`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** The launcher is killed just before it writes to a log. Another run of the same program appends the same lines to that log. The same command takes 4 KiB of those for its own, never writes them, and gives 0 with no warning.

**Cause.** `reached` (crates/streams/src/log.rs:49) believes a whole piece wherever it finds one. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/twins-output-passes-for-a-release`.
