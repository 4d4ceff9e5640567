# `whole-copy-on-a-node-that-was-left-out-cannot-be-resumed`

**Found by** the model that fixed `from-copies-needs-a-node-that-was-lost-long-ago`, as the price of that fix.

**Showed.** In 0.2.0, a job was resumed on one node of two, which then lost its disk. No command went on from the other's whole copy.

**Cause.** That node was the whole roll.

**Fix.** `resume --trust-copy` does without a roll of one lost store. That can have committed nothing by itself, and the user vouches that the record is up to date.

**Test.** `tests/bugs/cases/whole-copy-on-a-node-that-was-left-out-cannot-be-resumed`.
