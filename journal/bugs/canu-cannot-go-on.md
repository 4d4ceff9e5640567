# `canu-cannot-go-on`

**Found by** running real pipelines through a night.

**Showed.** Canu touches an empty flag file at each start, and `overlapInCore` asks for its status. So the same command was refused each time, with no way on.

**Cause.** A file's time counts if the job asked for it and did not read the file.

**Fix.** By [the rule](../failures/all-as-it-was.md), the refusal names the file's word, and with that Canu goes on.

**Test.** `tests/bugs/cases/canu-cannot-go-on`.
