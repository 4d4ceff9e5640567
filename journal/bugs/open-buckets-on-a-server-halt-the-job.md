# `open-buckets-on-a-server-halt-the-job`

**Found by** a test of files and streams.

**Showed.** With `ulimit -n 4096`, a program has 2,200 bucket files open to write on a file server. After a checkpoint it fills in the header of each. There is no fault. The job halts with 125: "cannot record how to undo the job's changes to files: Too many open files". `resume` halts at the same place, so without a higher hard limit, which needs root, the job can never finish.

**Cause.** To sum what the job writes over, the launcher opened each write-only file again, and on a server kept that open.

**Fix.** [It keeps at most 64 such descriptors](many-locked-files-stop-checkpoints.md).

**Cost.** For any further file, each overwrite starts a thread and closes a descriptor, which has the server take its writes at once.

**Test.** `tests/bugs/cases/open-buckets-on-a-server-halt-the-job`.
