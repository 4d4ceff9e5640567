# `standard-error-repeats-on-a-pipe`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** The program writes a count to standard error, which is a pipe. A worker is killed, and the reader gets that line twice.

**Cause.** Standard error is written at once, and a pipe's reader cannot be made to forget.

**Open.** No fix is possible while standard error is written at once, as the manual has always said. After a rollback the program may say the same, say something else, or say nothing, so bytes that have been delivered may belong to no run that finishes. To leave out what comes again would mend only the first of those, and would hide from a terminal that the work is being done again. Holding it until a checkpoint is exact, and `2>&1` into standard output's pipe does that already.

**Test.** `tests/bugs/cases/standard-error-repeats-on-a-pipe`.
