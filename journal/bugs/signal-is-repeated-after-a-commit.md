# signal-is-repeated-after-a-commit

**Showed.** A signal was handled twice, if a node was lost just after a commit.

**Cause.** Signals were forgotten only once the commit had returned, and the next epoch did not wait for that.

**Fix.** Each is marked with the first checkpoint that holds it. A new epoch forgets by the checkpoint that the record names.

**Test.** `tests/bugs/cases/signal-is-repeated-after-a-commit`.
