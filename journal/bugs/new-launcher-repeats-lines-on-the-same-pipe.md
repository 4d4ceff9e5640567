# `new-launcher-repeats-lines-on-the-same-pipe`

**Found by** the author of the rule, who left it in the manual with no case.

**Showed.** A launcher is killed, and `resume` is given the same pipe. Its reader gets the undone lines twice.

**Why it stays.** A pipe cannot be read back. Notes could say what it was given, but not whether the reader that has it now got that: a named pipe drops its bytes with its last user, and a reader may have been started again. To leave a line out would be a guess that can lose it.

**Natively** a kill and a second run give the same: [`natively-a-second-run-repeats-standard-error`](natively-a-second-run-repeats-standard-error.md).

**Test.** `tests/bugs/cases/new-launcher-repeats-lines-on-the-same-pipe`.
