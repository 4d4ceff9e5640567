# `old-write-error-on-another-disk-halts-a-job`

**Showed.** old-write-error-halts-a-job, on a disk that the job first meets once a child has run. So it is once the job has gone back to a checkpoint. The halt uses the news up, so `resume` goes on.

**Cause.** `syncfs` tells of any failure that no `syncfs` has told of, however old, and does not say whose it was.

**Tried.** Using the news up first, which is done until a child runs. From then on, it may be of a write that the child made unseen, or that an earlier launcher did. Passing over the error is `late-write-error-of-a-child-is-unheard`.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/old-write-error-on-another-disk-halts-a-job`.
