# `open-buckets-on-a-server-halt-the-job`

**Found by** a test of files and streams.

**Showed.** With `ulimit -n 4096`, a program has 2,200 bucket files open to write on a file server. After a checkpoint it fills in the header of each. There is no fault. The job halts with 125: "cannot record how to undo the job's changes to files: Too many open files". `resume` halts at the same place, so without a higher hard limit, which needs root, the job can never finish.

**Cause.** rollback/src/file/watch.rs:97. To sum the bytes that it writes over, the launcher opens a write-only file again, and on a server keeps that open for as long as the program has the file. `will_open` (origin/src/files/open.rs:35) has counted one descriptor. Read, and confirmed by the control.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/open-buckets-on-a-server-halt-the-job`.
