# A new input passed for a log once its neighbour was read

**Showed.** `day4.log` was added beside `day1.log`, and the same command gave the old answer.

**Cause.** Any numbered log was excused once the job had read some other file there.

**Fix.** [Every name in a listing counts](../failures/same-command.md), whoever listed it and why, but for our own and the job's logs.

**Test.** `tests/bugs/cases/rerun-takes-input-beside-another-for-a-log`.

**Cost.** Any new file there has the same command refused. `tessellate resume` and a requeue go on.
