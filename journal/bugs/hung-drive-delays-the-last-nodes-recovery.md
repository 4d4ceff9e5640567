# `hung-drive-delays-the-last-nodes-recovery`

**Found by** the promise check, with the fault `hung-drive-then-loss`.

**Showed.** One of three nodes' drives stops answering, and its store is left out. Another node is then lost. Threads ran again after 38 to 44 s, where 10 are promised, and without the node whose drive had hung.

**Cause.** The kernel answers a listing from its caches, so the hung store passed the roll call. Only one other store was left, so each opening took it back untried, and waited 11 s for it.
That ended only once the node had been blamed three times. It does not show if a write is stuck under the lock of the job's folder, as at a witness, since the listing then sticks too.

**Fix.** Such a store must first take a fence within half a second. With 2 s, the promise check's trial took 9.9 s, of which 8 were the lost node's lease. If it takes none, the epoch opens without it, as long as half of the former stores can be marked. The next inspection gives it the usual patience, so one that is only very slow is still better than none.

**Test.** `tests/bugs/cases/hung-drive-delays-the-last-nodes-recovery`.
