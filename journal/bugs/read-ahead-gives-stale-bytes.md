# Reading ahead gave bytes that another process had replaced

**Showed.** Another process filled in a record and said so through a named pipe. The program then read the old bytes.

**Cause.** Loans for writing were recalled when the job told another process something, but those for reading were only checked every 20 ms.

**Fix.** Before the origin answers a call that could bring news from outside, it waits for loans to come back. After a read of a stream, a poll, a
signal or a look at a name that is all of those for reading, since a store through a mapping need not alter a file's times. After a look at another open file, it
is those whose size or time has changed. A file is not lent while a further change could leave its time the same.

**Test.** `tests/bugs/cases/read-ahead-gives-stale-bytes`, and `read-ahead-misses-stores-to-a-mapping`.

**Cost.** A program that reads a pipe or a socket between its reads of a file gains less from reading ahead. Other such calls cost an `fstat` for each
lent file. While any is lent, they are all served on threads of their own.
