# `comparing-a-mapping-slows-the-job-in-silence`

**Found by** the model that fixed [`another-users-store-to-a-large-mapping-is-undone-unseen`](another-users-store-to-a-large-mapping-is-undone-unseen.md), measuring its cost.

**Showed.** With another user's large table on tmpfs, each `access` took a large part of a second, and nothing said why.

**Cause.** Each such call compares the pages that the job holds, as it must.

**Fix.** Once calls have waited 10 s in all for one file, a warning names it, and says to use a copy. That avoids the cost; the warning alone does not.

**Cost.** None.

**Test.** `tests/bugs/cases/comparing-a-mapping-slows-the-job-in-silence`.
