# `drained-node-is-kept-out-by-full-stores`

**Found by** a review of the fix for [a returning node](returning-node-is-kept-out-by-full-stores.md).

**Showed.** After a drain the other stores had no room for a checkpoint. `join` of the drained node failed for that reason, though its disk was empty.

**Cause.** A store that had been told to delete all that it had could not be borrowed in that epoch, since the order might arrive again.

**Fix.** That order spares whatever is written later. So the store is borrowed, and only its older copies do not count. The model checker has the seeded bug `TrustsDismissed`.

**Still so.** A mirror that has been dismissed is not borrowed.

**Test.** `tests/bugs/cases/drained-node-is-kept-out-by-full-stores`.
