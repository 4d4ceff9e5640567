# A job ran on beyond what its mirrors could hold

**Showed.** A heap that was too large for all of the mirrors ran on without checkpoints, so a stop or a failure lost all of its work.

**Cause and fix.** See [the limit on memory](bug-job-outgrows-its-mirrors.md). The heap's size is not known at the start, so a program that passes that limit halts as out of memory.
Its checkpoint is kept, and the message names the remedies. It goes on with either, or with a `--memory-per-node` of the user's choice.

**Test.** `tests/bugs/cases/job-runs-on-beyond-its-mirrors`.

**Cost.** Such a job used to finish if nothing stopped it. It now needs one more option.
