# `twins-output-passes-for-a-release`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** The launcher is killed just before it writes to a log. Another run of the same program appends the same lines to that log. The same command takes 4 KiB of those for its own, never writes them, and gives 0 with no warning.

**Cause.** A whole piece was believed wherever it was found.

**Fix.** A piece that is found in the log is not believed if the log also has the bytes that follow it, which the dead launcher cannot have written. The job then halts and asks for `--output-received`. That left a twin that has written exactly that one piece, so now [no piece is believed without a note](twins-whole-piece-passes-for-a-release.md).

**Cost.** A new halt, in that case only.

**Test.** `tests/bugs/cases/twins-output-passes-for-a-release`.
