# A rerun ignored a hidden name like a tool's

**Showed.** `.tmp-b.fq` was added to a directory that the program had listed, and the same command gave the old answer.

**Cause.** Names that editors and workflow engines make were left out of a listing.

**Fix.** [Every name in a listing counts](../failures/same-command.md), whoever listed it and why, but for our own and the job's logs.

**Test.** `tests/bugs/cases/rerun-ignores-a-hidden-name-like-a-tools`.

**Cost.** Any new file there has the same command refused. `tessellate resume` and a requeue go on.
