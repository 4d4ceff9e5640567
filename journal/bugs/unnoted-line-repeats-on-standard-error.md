# `unnoted-line-repeats-on-standard-error`

**Found by** removing the guess of [`reboot-takes-anothers-line-for-the-jobs`](reboot-takes-anothers-line-for-the-jobs.md).

**Showed.** A line is on the log's disk when the power goes, and its note is not on the job's. It is written again. So is one whose launcher is killed between the write and the note, or for whose note there was no room.

**Why it stays.** Nothing tells it from another process's line. The choices are a sync for each line, which [crawled](many-lines-on-standard-error-crawl.md), a guess that can lose a line, and this.

**Tried.** With a sync after each write this case holds, though the instant between the two stays. 2,000 lines then take 2,079 syncs in place of 69, under a lock that all threads share. That undoes the fix of the crawl, so it was not kept. A sync in the background each second would narrow the loss of power to that second, and was not built.

**Natively** a kill and a second run give the same: [`natively-a-second-run-repeats-standard-error`](natively-a-second-run-repeats-standard-error.md).

**Test.** `tests/bugs/cases/unnoted-line-repeats-on-standard-error`.
