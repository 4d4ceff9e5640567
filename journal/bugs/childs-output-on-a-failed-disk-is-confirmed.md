# A child's output on a failed disk got status 0

**Showed.** A child wrote to a disk that the program never touched. The disk failed, and the job warned and gave 0.

**Cause.** Such a disk could not be told from [one that the job has nothing to do with](unrelated-disk-holds-up-the-job.md).

**Fix.** Before a child starts, we note the time and which disks have failed already. One that cannot be synced afterwards is searched by a helper, for anything that has changed
since and that we may write. A failed disk earns only a warning if it had failed before, or if the whole search finds nothing. A stuck one fails the checkpoint or
the exit if the search finds something. The child's working directory, and those that its command names, count as the job's own without a search.

**Test.** `tests/bugs/cases/childs-output-on-a-failed-disk-is-confirmed`.

**Cost.** A disk that fails while children run can halt a job that never touched it. A stuck one takes up to 15 s more, once.
