# The job's own write hides another's store to a copied mapping

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** One thread adds to a counter in a mapped file of 1 MiB, while another keeps calling `pwrite` on that page. Another process adds once. The job should halt, but can give status 0, and that addition is lost.

**Cause.** There were two windows. The save after the job's own write merged the two sides' bytes (`Baselines::changes`). And every save compared the page and then wrote it, in two steps (`write_mapped`).

**Fix.** Nothing is merged. After the job's write, the page must be as it was but for those bytes, or the job halts. A hash cannot show that, so the two pages in which a change begins and ends are always kept whole.
A save then replaces each changed word by compare-and-exchange, through a real mapping, and halts at one that is no longer as it was compared.

**Cost.** The new halt needs another process to change a page that the job holds. Each page that is saved costs a fault. In seconds, by turns, on two nodes of two cores of a busy host:

| Program | Before | After |
|---|---|---|
| Fills a mapped file of 256 MiB, and does nothing else | 2.30, 2.67, 2.85 | 3.56, 4.08, 3.74 |
| Updates a table of 64 MiB at random, with 5 writes to a log | 2.39, 2.73, 2.69 | 3.23, 3.05, 3.27 |

That left three bugs, which have been fixed since: [`save-undoes-anothers-store-on-other-file-systems`](save-undoes-anothers-store-on-other-file-systems.md), [`short-write-undoes-anothers-store`](short-write-undoes-anothers-store.md) and [`truncation-during-a-save-kills-the-launcher`](truncation-during-a-save-kills-the-launcher.md).

**Test.** `tests/bugs/cases/own-write-hides-anothers-store-to-a-copied-mapping`, which lost an addition in its 12th job without the fix. Each window has a unit test, in `baselines.rs` and `exchange.rs`.
