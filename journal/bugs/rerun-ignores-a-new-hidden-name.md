# A rerun ignored a new hidden name

**Showed.** The program listed a directory and used names that begin with a dot. One was added while the job was stopped, and the same command gave the old answer.

**Cause.** All hidden names were left out of what a checkpoint keeps of a listing.

**Fix.** [Every name in a listing counts](../failures/same-command.md), whoever listed it and why, but for our own and the job's logs.

**Test.** `tests/bugs/cases/rerun-ignores-a-new-hidden-name`.

**Cost.** Any new file there has the same command refused. `tessellate resume` and a requeue go on.
