# `snapshot-of-the-last-moment-repeats-lines`

**Found by** a check of a record against the promises.

**Showed.** The job's directory is on a volume of its own, and its output on another. A snapshot of that volume is taken while the job runs. The job appends 100 lines, its launcher is killed within 2 s, and the volume goes back. The stores and the state directory stay. `resume` appends the lines again, and gives 0.

**Cause.** The witnesses hear of the record's revision only every 2 s, and a change to a file does not advance it. So the old undo log passes for whole, and the job's own lines for another's. docs/failure-rules.md admits that, but docs/known-issues.md does not list it. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/snapshot-of-the-last-moment-repeats-lines`.
