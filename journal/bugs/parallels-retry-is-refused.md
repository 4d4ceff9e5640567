# `parallels-retry-is-refused`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** A run under GNU `parallel --joblog log --resume-failed` stops. Every retry is refused: "has another $PARALLEL_PID, $PARALLEL_TMP".

**Cause.** crates/launcher/src/parameters/exceptions.txt lacks them. The control confirms it.

**Fix.** They are exceptions.

**Cost.** None.

**Test.** `tests/bugs/cases/parallels-retry-is-refused`.
