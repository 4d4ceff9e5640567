# `read-front-of-the-same-length-goes-unnoticed`

**Found by** a model that fixed its neighbours, and listed it with no case.

**Showed.** A script writes `table`. The job appends a row, and then it or its command reads all of it. After a stop the script writes another table of the same length. The same command gives 0 with the old table's sum.

**Cause.** A file that the job had written was no input, so nothing noted that it went on to read what the script had put there.

**Fix.** The first read through each description, and a child's, sets the file's `was_read`. A new front must then have the old one's bytes (`restore/begun.rs`).

**Cost.** A job that reads its own log is refused if the script's banner has changed. `resume` goes on.

**Test.** `tests/bugs/cases/read-front-of-the-same-length-goes-unnoticed`.
