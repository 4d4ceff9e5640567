# `ulimit -d` made workers panic

**Showed.** Under a limit of 32 GB, a small program panicked a worker at its first split page, or at its first `malloc`.

**Cause.** The shadows of split pages and our allocator reserve vast writable mappings, which that limit counts, and so does strict
overcommit. Nobody had tried them first.

**Fix.** Each worker tries such a mapping as it starts. If one cannot have it, the job runs with glibc's allocator and whole pages, and says
so. If a node refuses a mapping that the program has already, as after a resume under a new limit, the job halts and names the limit.

**Test.** `tests/bugs/cases/data-limit-panics-workers`.

**Cost.** Such a job may be slower. That halt keeps the checkpoint, and cannot be avoided, since the mapping is in use.
