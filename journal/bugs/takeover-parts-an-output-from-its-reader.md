# `takeover-parts-an-output-from-its-reader`

**Found by** a review of what [a fix for logs](recovery-on-a-server-parts-a-log-from-its-reader.md) leaves.

**Showed.** A process has a job's output open to read. The launcher is lost, and one on another machine takes over. The reader gets a part and a clean end, and the status is 0. The file at that name is right.

**Cause.** The earlier launcher may wake inside a `write`, so each file that the job wrote gets a new inode.

**No known fix.** To fill the old inode again [was built, and failed](../failures/readers-of-open-files.md). The earlier launcher could write over it at any time, so nothing could make it right. Natively the same failure gives that reader a part too: [`natively-a-failure-wrongs-the-reader-of-an-open-file`](natively-a-failure-wrongs-the-reader-of-an-open-file.md).

A halt would serve only the readers on the new launcher's own machine, and a `tail -f` there would cost the job.

**Test.** `tests/bugs/cases/takeover-parts-an-output-from-its-reader`.
