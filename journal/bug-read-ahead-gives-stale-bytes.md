# Reading ahead gave bytes that another process had replaced

**Showed.** Another process filled in a record and said so through a named pipe. The program then read the old bytes.

**Cause.** Loans for writing were recalled when the job told another process something, but those for reading were only checked every 20 ms.

**Fix.** Before the origin answers a call that could bring news from outside, such as a read, a poll, a look at a name or a signal, it compares each
lent file's size and time with those at the loan's start, and waits for the loans that differ to come back. A file is not lent while a further change
could leave its time the same.

**Test.** `tests/bugs/cases/read-ahead-gives-stale-bytes`.

**Cost.** Each such call costs an `fstat` for each file that is being read ahead, and is then always served on a thread of its own.
