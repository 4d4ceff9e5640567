# A new input was taken for a scheduler's log

**Showed.** A program listed `days/*.log`, and was stopped before it had opened any. One was added, and the same command gave the old answer.

**Cause.** A numbered log was excused unless the job had itself read one like it.

**Fix.** [Every name in a listing counts](../failures/same-command.md), whoever listed it and why, but for our own and the job's logs.

**Test.** `tests/bugs/cases/rerun-takes-new-input-for-a-log`.

**Cost.** Any new file there has the same command refused. `tessellate resume` and a requeue go on.
