# `comparing-a-mapping-slows-the-job-in-silence`

**Found by** the model that fixed [`another-users-store-to-a-large-mapping-is-undone-unseen`](another-users-store-to-a-large-mapping-is-undone-unseen.md), measuring its cost.

**Showed.** With another user's large table on tmpfs, each `access` took a large part of a second, and nothing said why.

**Cause.** Each such call compares the pages that the job holds, as it must.

**Fix.** At first a warning named the file. Now the job halts, and names the word with which it goes on at full speed: see [the rule](../linux/stores-that-alter-no-time.md).

**Test.** `tests/bugs/cases/comparing-a-mapping-slows-the-job-in-silence`.
