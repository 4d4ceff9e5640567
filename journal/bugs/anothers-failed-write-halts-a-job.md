# `anothers-failed-write-halts-a-job`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** While a job runs, another process's write to the same local disk fails. The job halts at its next checkpoint. `resume` goes on.

**Cause.** `syncfs` tells that some write has failed, and not whose.

**Open.** To ask only the job's own files was the rule once, and lost data: a closed file forgets its failure ([`closed-file-forgets-a-write-error`](closed-file-forgets-a-write-error.md)). What is left to try is to read every block that the job has written since its checkpoint back from the disk, and compare it. That needs a hash of each write, which is not kept. A halt that `resume` gets past is the lesser harm.

**Test.** `tests/bugs/cases/anothers-failed-write-halts-a-job`.
