# `requeue-ignores-listings`

**Found by** a review of the promises that had been made weaker.

**Showed.** A batch script fetches samples into a directory, and runs a program that lists it. After a requeue the script fetches one more. The run goes on with the old listing, and gives 0.

**Cause.** A requeue was held to no listing, since other jobs' logs change those.

**Fix.** A listed name counts if it has come or gone since the script began, as one that the job looked for does. What came while the job was queued is no difference: a native run that took longer would have missed it too.
In a directory that has the job's own output, a name counts only if it ends like a file that the job has read there. Without that, Python's listing of its script's directory would have the tasks of an array refuse each other.

**Cost.** A requeue is refused if anybody changes a listed directory of inputs between the script's start and the run. A new sample beside the job's output is still missed if the job has read none with its ending there.

**Test.** `tests/bugs/cases/requeue-ignores-listings`.
