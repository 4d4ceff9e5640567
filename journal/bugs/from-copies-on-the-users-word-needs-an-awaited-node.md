# `from-copies-on-the-users-word-needs-an-awaited-node`

**Found by** a model that tried to break the fixes of the rolls, and wrote none of them.

**Showed.** `--from-copies --trust-copy` asked for the lost node of a job that had gone on with one of two.

**Cause.** The job keeps both on its roll, and a salvage needed more than half.

**Fix.** An epoch that keeps the rolls names its own members where a record names mirrors, so `--trust-copy` lets them do.

**Test.** `tests/bugs/cases/from-copies-on-the-users-word-needs-an-awaited-node`.
