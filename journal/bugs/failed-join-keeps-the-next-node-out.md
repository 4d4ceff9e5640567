# `failed-join-keeps-the-next-node-out`

**Found by** the promise check, in 3 of 20 trials of a bank under drains and joins. 874a1f7a has it too.

**Showed.** A job was down to one node, and a newcomer died while it joined. Each later `join` failed with "all of the job's nodes are on one machine", so no checkpoint was made until the launcher changed.

**Cause.** The newcomer had taken a copy of the checkpoint, so the former members were told to delete theirs. Such an order may arrive late, and one flag then forbade borrowing any store in that epoch.

**Fix.** Only a store with the identity, address or name of a dismissed one is refused. With mirrors, or with stores that no daemon serves, all still are.

**Cost.** None.

**Test.** `tests/bugs/cases/failed-join-keeps-the-next-node-out`.
