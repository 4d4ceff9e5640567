# `old-write-error-on-another-disk-halts-a-job`

**Showed.** old-write-error-halts-a-job, on a disk that the job first meets once a child has run. So it is once the job has gone back to a checkpoint. The halt uses the news up, so `resume` goes on.

**Cause.** `syncfs` tells of any failure that no `syncfs` has told of, however old, and does not say whose it was.

**Tried.** Using the news up first, which is done until a child runs. From then on, it may be of a write that the child made unseen, or that an earlier launcher did. Passing over the error is `late-write-error-of-a-child-is-unheard`.

**Fix.** A followed child waits at each call that may write. So when the job first meets a disk, it can still sync it before writing there. If that tells of a failure, the failure is passed over only if every child was followed, none has written there, and a search finds nothing changed there since the first child began. The search is for a service that a child has asked to write: `services-failed-write-passes-for-an-old-one`.

After a rollback, after a child that was not followed, or if the search finds a change, the halt stays. Linux keeps one error for the whole file system, with no time, file or process. The cache may hold the right bytes, and the job may have read wrong ones back. So nothing tells that case from a lost write of the job's own.

**Cost.** The first write to such a disk waits for a sync of it, for 3 s at most, and for the search if that sync fails.

**Test.** `tests/bugs/cases/old-write-error-on-another-disk-halts-a-job`.
