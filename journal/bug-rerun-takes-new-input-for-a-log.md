# A new input was taken for a scheduler's log

**Showed.** A program listed `days/*.log`, and was stopped before it had opened any. One was added, and the same command gave the old answer.

**Cause.** A numbered log was excused unless the job had itself read one like it.

**Fix.** It is excused only once the job or a child has used a file in that directory, and none like it.

**Test.** `tests/bugs/cases/rerun-takes-new-input-for-a-log`.

**Cost.** Until then, another submission's log there stops the same command. `tessellate resume` goes on.
